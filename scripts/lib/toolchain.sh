# shellcheck shell=bash
# Locates the JDK and runs Maven on it. Sourced by bin/quorate and the scripts.

required_jdk_version=25

exit_with_error() {
  echo "quorate: $1" >&2
  exit 1
}

is_suitable_jdk() {
  local version
  [[ -x $1/bin/java && -f $1/release ]] || return 1
  version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release")
  ((${version:-0} >= required_jdk_version))
}

# Exports JAVA_HOME for the first suitable JDK; returns 1 if there is none.
find_jdk() {
  local candidate path_java
  path_java=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${path_java%/bin/java}" /usr/lib/jvm/* /opt/java/* \
    "${HOME:-}"/{.sdkman/candidates/java,.jdks,.cache/quorate/jdk/lib}/* \
    {,"${HOME:-}"}/Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if is_suitable_jdk "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  return 1
}

select_jdk() {
  find_jdk || exit_with_error "JDK $required_jdk_version or later is required, and none was found. Install one:
  Debian 13, Ubuntu:  sudo apt install openjdk-$required_jdk_version-jdk-headless
  macOS:              brew install --cask temurin@$required_jdk_version
  any system:         https://adoptium.net/temurin/releases/?version=$required_jdk_version
If it is installed in another location, set JAVA_HOME."
}

require_maven() {
  command -v mvn >/dev/null ||
    exit_with_error "building needs Apache Maven 3.8 or later: sudo apt install maven, or brew install maven"
}

run_maven() {
  MAVEN_OPTS="--sun-misc-unsafe-memory-access=allow --enable-native-access=ALL-UNNAMED -XX:+UseParallelGC \
    -XX:TieredStopAtLevel=1 ${MAVEN_OPTS:-}" mvn --batch-mode --no-transfer-progress -Dstyle.color=never "$@"
}
