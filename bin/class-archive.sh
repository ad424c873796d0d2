# shellcheck shell=bash disable=SC2154 # The caller sets class_path.
# Class data sharing for short commands, which makes them start faster.
#
# The first run of a command lists the classes that it loads. The second starts a separate JVM that
# archives them and renames the finished file. A command's own JVM never writes an archive: that
# crashes it if a signal arrives while other threads run, and others would read the partial file.

# Usage: create_class_archive FILE_PREFIX ARCHIVE
create_class_archive() {
  # An interrupted run may have left an incomplete last line.
  sed '$d' "$1.classes" >"$1.input"
  rm "$1.classes"
  if (run_java "${jvm_options[@]}" -Xshare:dump "-XX:SharedClassListFile=$1.input" "-XX:SharedArchiveFile=$1.tmp"); then
    rm -f "$1"-*.jsa
    sync "$1.tmp" && mv "$1.tmp" "$2"
  fi
  rm -f "$1.input" "$1.tmp"
}

# Usage: prepare_class_archive CACHE_DIRECTORY COMMAND_NAME
# Appends to jvm_options. A run that lists classes keeps the lock, as descriptor 8, until it exits.
prepare_class_archive() {
  local prefix=$1/$2 class_path_entries input_checksum archive
  { command -v flock && mkdir -p "$1" && [[ -w $1 ]]; } &>/dev/null || return 0
  IFS=: read -ra class_path_entries <<<"$class_path"
  input_checksum=$({
    echo "${SEGLOG_JAVA_OPTIONS:-}"
    find -L "$JAVA_HOME/lib" "${class_path_entries[@]%/\*}" -maxdepth 1 -name '*.jar' -exec stat -Lc '%n %s %Y' {} +
  } 2>/dev/null | cksum) || return 0
  archive=$prefix-${input_checksum%% *}.jsa
  if [[ -e $archive ]]; then
    jvm_options+=("-XX:SharedArchiveFile=$archive")
  elif ! { exec 8>"$prefix.lock" && flock -n 8; } 2>/dev/null; then
    return 0
  elif [[ -s $prefix.classes ]]; then
    create_class_archive "$prefix" "$archive" </dev/null &>/dev/null &
    exec 8>&-
  else
    jvm_options+=("-XX:DumpLoadedClassList=$prefix.classes")
  fi
}
