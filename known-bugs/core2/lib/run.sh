# shellcheck shell=bash
# Compiles and runs the program of one find. Sourced by each `run`, from the root of a checkout.
#
# FIND_PORT_RANGE   FIRST-LAST; restricts the ports. By default the kernel selects free ones.

# run_program FIND_DIRECTORY MAIN_CLASS [ARGUMENT...]
run_program() {
  local find_directory=$1 main_class=$2 exit_status
  shift 2
  [[ -f scripts/lib/toolchain.sh ]] || { echo "Start this script from the root of a checkout" >&2; exit 2; }
  source scripts/lib/toolchain.sh
  (select_jdk) || exit 2
  select_jdk
  bin/quorate --version >/dev/null || exit 2
  temporary_directory=$(mktemp -d) || exit 2
  trap 'rm -rf "$temporary_directory"' EXIT
  chmod 755 "$temporary_directory"
  "$JAVA_HOME/bin/javac" -proc:none -nowarn -cp "$PWD/build/dist/lib/*" -d "$temporary_directory/classes" \
    "$find_directory"/../../protocol/lib/*.java "$find_directory"/../lib/*.java "$find_directory"/*.java || exit 2
  "$JAVA_HOME/bin/java" -Xmx1g --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
    -Dlogback.configurationFile="$find_directory/../../protocol/lib/logback.xml" -Dharness.directory="$temporary_directory" \
    -cp "$temporary_directory/classes:$PWD/build/dist/lib/*" "$main_class" "$@"
  exit_status=$?
  # The JVM's own failures exit with 1, so Harness reports a violation as 10.
  case $exit_status in 0) exit 0 ;; 10) exit 1 ;; *) exit 2 ;; esac
}
