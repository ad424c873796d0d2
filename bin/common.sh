# shellcheck shell=bash
# Functions shared by the scripts in bin/ and dev/.

SEGLOG_HOME=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
REQUIRED_JAVA_VERSION=25

is_supported_jdk() {
  local version
  [[ -x "$1/bin/java" && -r "$1/release" ]] || return 1
  version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release")
  ((${version:-0} >= REQUIRED_JAVA_VERSION))
}

# Exports JAVA_HOME, or exits with instructions.
find_jdk() {
  local candidate path_java
  path_java=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${path_java%/bin/java}" /usr/lib/jvm/* /opt/java/* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if is_supported_jdk "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  echo "No JDK $REQUIRED_JAVA_VERSION found. Install one (https://adoptium.net) and set JAVA_HOME to it." >&2
  exit 1
}

run_maven() {
  if ! command -v mvn >/dev/null; then
    echo "mvn is not on PATH. Install Maven 3.8 or later (https://maven.apache.org)." >&2
    exit 1
  fi
  (cd "$SEGLOG_HOME" && MAVEN_OPTS="-Djansi.noreset=true ${MAVEN_OPTS:-}" \
    mvn --batch-mode --no-transfer-progress --threads 1C "$@")
}

# Puts the jars that $1/pom.xml names in $1/target/dependency.
copy_dependencies() {
  run_maven --quiet --file "$1/pom.xml" -DincludeScope=runtime \
    org.apache.maven.plugins:maven-dependency-plugin:3.11.0:copy-dependencies >&2
}

# Usage: create_conda_environment NAME PACKAGE...
create_conda_environment() {
  [[ ! -d $SEGLOG_HOME/.tools/$1/bin ]] || return 0
  if ! command -v micromamba >/dev/null; then
    echo "micromamba is not on PATH. It installs ${*:2} from conda-forge." >&2
    exit 1
  fi
  micromamba create --yes --quiet --prefix "$SEGLOG_HOME/.tools/$1" --channel conda-forge "${@:2}"
}

is_build_current() {
  local stamp_file="$SEGLOG_HOME/$1/target/build.stamp"
  [[ -e "$stamp_file" && -z $(find "$SEGLOG_HOME"/pom.xml "$SEGLOG_HOME"/*/pom.xml \
    "$SEGLOG_HOME"/*/src/main -newer "$stamp_file" -print -quit) ]]
}

# Builds module $1 unless it is current or SEGLOG_SKIP_BUILD is set.
build_module() {
  local target_directory="$SEGLOG_HOME/$1/target"
  if [[ -n "${SEGLOG_SKIP_BUILD:-}" ]] || is_build_current "$1"; then return; fi
  mkdir -p "$target_directory"
  (
    # Both ends of a shell pipeline may get here at once.
    if command -v flock >/dev/null; then flock 9; fi
    is_build_current "$1" && exit
    echo "Building seglog-$1..." >&2
    touch "$target_directory/build.started"
    run_maven --quiet --projects "$1" --also-make -Dlint.skip -Dmaven.test.skip package >&2 </dev/null || exit
    mv "$target_directory/build.started" "$target_directory/build.stamp"
  ) 9<"$SEGLOG_HOME/pom.xml"
}

# Finds the JDK, builds module $1 if necessary, and sets class_path.
prepare_java() {
  find_jdk
  class_path="$SEGLOG_HOME/lib/*"
  if [[ -e "$SEGLOG_HOME/pom.xml" ]]; then
    build_module "$1"
    class_path="$SEGLOG_HOME/$1/target/seglog-$1.jar:$SEGLOG_HOME/$1/target/lib/*"
  fi
}

# The JVM decodes arguments with the locale's character set, which in the C locale destroys non-ASCII
# text. It reports a full disk or a refused connection only as a message, which must be in English.
set_java_locale() {
  local character_locale=${LC_ALL:-${LC_CTYPE:-${LANG:-C}}}
  [[ ! $character_locale =~ ^(C|POSIX|.*\.(UTF|utf)-?8)$ ]] || character_locale=C.UTF-8
  unset "${!LC_@}" LANGUAGE
  export LANG=C LC_CTYPE=$character_locale
}

# Replaces the shell with the JVM that prepare_java has found.
run_java() {
  [[ $OSTYPE != linux* ]] || set_java_locale
  # shellcheck disable=SC2086 # SEGLOG_JAVA_OPTIONS holds several options.
  exec "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
    -Dio.netty.leakDetection.level=disabled "-Dseglog.home=$SEGLOG_HOME" -cp "$class_path" ${SEGLOG_JAVA_OPTIONS:-} "$@"
}

# Usage: run_main MODULE [JVM_OPTION]... MAIN_CLASS [ARGUMENT]...
run_main() {
  prepare_java "$1"
  run_java "${@:2}"
}
