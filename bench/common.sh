# Sourced by the scripts beside it: generates a network, starts its cluster, and stops it on exit.
root=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")
peerquery=$root/bin/peerquery
size=${SIZE:-10MB}
profile=${PROFILE:-hard}
function_share=${FUNCTION_SHARE:-}
record_count=${RECORDS:-1200}
query_count=${QUERIES:-300000}
base_port=${BASE_PORT:-14000}
work_directory=${WORK_DIRECTORY:-$root/target/bench}

# Sets network_directory and state_directory. A network is generated once and kept for later runs,
# under a name with the version of its format.
start_cluster() {
  local peer_count=$1 seed=$2 start_seconds generator
  if [ "$profile" = irregular ]; then
    network_directory=$work_directory/network-v1-irregular-$peer_count-$seed-$record_count-$query_count
    generator=(python3 -B "$root/bench/irregular/generate.py" --records "$record_count" --queries "$query_count")
  elif [ "$profile" = varied ] || [ "$profile" = regional ]; then
    network_directory=$work_directory/network-v1-$profile-$peer_count-$seed-$query_count
    generator=(python3 -B "$root/bench/$profile/generate.py" --queries "$query_count")
  else
    network_directory=$work_directory/network-v4-$profile-$peer_count-$seed-$size-${function_share:-default}
    generator=("$peerquery" generate --size "$size" --profile "$profile" ${function_share:+--function-share "$function_share"})
  fi
  if [ ! -d "$network_directory" ]; then
    rm -rf "$network_directory.partial"
    "${generator[@]}" "$network_directory.partial" --peers "$peer_count" --seed "$seed" >/dev/null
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
