# Sourced by bin/peerquery. Manages the JVM's ahead-of-time caches of the short commands.

# Adds the cache of a command group, "client" or "commands", to the array "options". If this build and
# JDK have none yet, it is created in the background, and the current command runs without it.
use_command_cache() {
  local group=$1 class_path=$2 library_directory=$3 cache_directory=$4 checksum cache_file
  command -v flock >/dev/null || return 0
  checksum=$(stat -L -c '%n %s %Y' "$library_directory"/*.jar "$JAVA_HOME/lib/modules" | cksum) || return 0
  cache_file=$cache_directory/$group-${checksum%% *}.aot
  if [ -f "$cache_file" ]; then
    options+=(-XX:AOTCache="$cache_file")
  elif [ ! -e "$cache_file.failed" ]; then
    create_command_cache "$group" "$class_path" "$cache_file" </dev/null >/dev/null 2>&1 &
  fi
}

# After a failure other than a signal, the log stays as CACHE_FILE.failed and prevents retries.
create_command_cache() {
  local group=$1 class_path=$2 cache_file=$3 exit_status=0
  mkdir -p "${cache_file%/*}"
  exec 9>"$cache_file.lock"
  flock --nonblock 9 && [ ! -f "$cache_file" ] || return 0
  cd /
  nice "$JAVA_HOME/bin/java" "${options[@]}" -XX:TieredStopAtLevel=1 -XX:AOTCacheOutput="$cache_file.new" \
    -cp "$class_path" org.peerquery.cli.TrainingRun "$group" >"$cache_file.log" 2>&1 || exit_status=$?
  if [ "$exit_status" -eq 0 ] && sync "$cache_file.new"; then
    mv "$cache_file.new" "$cache_file"
    rm "$cache_file.log"
  elif [ "$exit_status" -lt 128 ]; then
    mv "$cache_file.log" "$cache_file.failed"
  fi
}
