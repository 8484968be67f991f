# Sourced by the scripts beside it: generates a network, starts its cluster, and stops it on exit.
root=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")
peerquery=$root/bin/peerquery
size=${SIZE:-10MB}
profile=${PROFILE:-hard}
function_share=${FUNCTION_SHARE:-}
base_port=${BASE_PORT:-14000}
work_directory=${WORK_DIRECTORY:-$root/target/bench}

# Sets network_directory and state_directory. A network is generated once and kept for later runs,
# under a name with the format version of generated.json.
start_cluster() {
  local peer_count=$1 seed=$2 start_seconds
  network_directory=$work_directory/network-v3-$profile-$peer_count-$seed-$size-${function_share:-default}
  if [ ! -d "$network_directory" ]; then
    "$peerquery" generate "$network_directory.partial" --peers "$peer_count" --seed "$seed" \
      --size "$size" --profile "$profile" ${function_share:+--function-share "$function_share"} >/dev/null
    mv "$network_directory.partial" "$network_directory"
  fi
  state_directory=$(mktemp -d "$work_directory/state-XXXXXX")
  start_seconds=$SECONDS
  "$peerquery" cluster up "$network_directory" --state "$state_directory" --base-port "$base_port" \
    ${PUBLISH:+--publish "$PUBLISH"} ${MIRRORS:+--mirrors "$MIRRORS"} >&2
  echo "cluster up took $((SECONDS - start_seconds)) s" >&2
}

run_benchmark() {
  "$peerquery" bench "$network_directory" --state "$state_directory" "$@"
}

# At a low rate, JIT compilation would dominate the CPU time of a new cluster for many minutes.
warm_up_cluster() {
  run_benchmark --rate "${JIT_RATE:-400}" --warm-up 0 --duration "${JIT_WARM_UP:-120}" --seed 0 "$@" >/dev/null
}

# Keeps the peers' logs if exit_status is not 0.
stop_cluster() {
  local exit_status=$1
  if [ -n "${state_directory:-}" ]; then
    "$peerquery" cluster down --state "$state_directory" >/dev/null || exit_status=1
    if [ "$exit_status" -eq 0 ]; then
      rm -rf "$state_directory"
    else
      echo "The peers' logs are in $state_directory" >&2
    fi
    state_directory=
  fi
}
