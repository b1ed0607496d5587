# shellcheck shell=bash
# Builds and isolates the modules of seata-comparison. Sourced by bench-seata and bench-checkout.

root_directory=$(cd -P "$(dirname "${BASH_SOURCE[0]}")/../.." && pwd)
script_name=$(basename "$0")
work_directory=$root_directory/build/$script_name
module_directory=$work_directory/verification/seata-comparison
# shellcheck source=scripts/lib/toolchain.sh
source "$root_directory/scripts/lib/toolchain.sh"

# Seata binds the wildcard address, so it runs in a network namespace that has only loopback.
namespace_command=(unshare --net)
((EUID == 0)) || namespace_command+=(--map-current-user --keep-caps)
namespace_command+=(sh -c 'ip link set lo up && exec "$@"' sh)

list_source_files() {
  (cd "$root_directory" && find . \( -name target -o -path ./build -o -name .git \) -prune -o -type f \
    \( -name pom.xml -o -path '*/src/main/*' -o -path './verification/seata-comparison/*.options' \) -print0 | LC_ALL=C sort -z)
}

# Builds a private copy of the sources, so that classes compiled without lint stay out of the modules.
build_modules() {
  local modules=$1 checksum log_file=$work_directory/build.log
  checksum=$(list_source_files | (cd "$root_directory" && xargs -0 cksum) | cksum)
  [[ -f $work_directory/source-checksum && $(<"$work_directory/source-checksum") == "$checksum" ]] && return
  require_maven
  echo "$script_name: building; the first build downloads Seata (log: $log_file)" >&2
  mkdir -p "$work_directory"
  rm -rf "$work_directory"/source-checksum "$work_directory"/{*,*/*,*/*/*}/{src,target/lib,target/*.jar}
  list_source_files | tar -C "$root_directory" --null -T - -cf - | tar -xf - -C "$work_directory"
  (cd "$work_directory" && run_maven -Pseata -DskipTests -DskipLint -Dmaven.javadoc.skip -T1C \
    -pl "verification/seata-comparison/server,$modules" -am package) </dev/null >"$log_file" 2>&1 ||
    exit_with_error "the build failed; see $log_file"
  echo "$checksum" >"$work_directory/source-checksum"
}

# Prints the home of a JDK 17, on which Seata's server measured faster, or else JAVA_HOME.
find_server_jdk() {
  local candidate
  for candidate in /usr/lib/jvm/*; do
    grep -qs '^JAVA_VERSION="17' "$candidate/release" && echo "$candidate" && return
  done
  echo "$script_name: found no JDK 17 in /usr/lib/jvm, so Seata's servers default to $JAVA_HOME" >&2
  echo "$JAVA_HOME"
}
