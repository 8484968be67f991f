# Sourced by bin/check. Runs commands as stages: side by side on a machine with 16 cores or more, and otherwise in turn.

stage_directory=$(mktemp -d)
stage_names=()
stage_pids=()
trap 'rm -rf "$stage_directory"' EXIT

runs_stages_in_parallel() {
  [ "$(nproc)" -ge 16 ] && command -v taskset >/dev/null
}

# Usage: list_cores RANGE. Prints the cores at those positions among the ones that this process may use.
list_cores() {
  python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep=",")' | cut -d, -f "$1"
}

# Usage: start_stage NAME COMMAND...
start_stage() {
  local log_file=$stage_directory/${#stage_names[@]}.log start_seconds=$SECONDS name=$1
  shift
  echo "Started: $name (log: $log_file)"
  (
    trap 'echo "$name: exit status $? after $((SECONDS - start_seconds)) s"' EXIT
    "$@"
  ) >"$log_file" 2>&1 &
  stage_names+=("$name")
  stage_pids+=($!)
  runs_stages_in_parallel || wait "$!" || true
}

# Waits for the started stages, prints their output, and fails if one of them has.
finish_stages() {
  local index exit_status=0
  for index in "${!stage_pids[@]}"; do
    wait "${stage_pids[index]}" || exit_status=$?
    echo "=== ${stage_names[index]}"
    cat "$stage_directory/$index.log"
  done
  stage_names=() stage_pids=()
  return "$exit_status"
}
