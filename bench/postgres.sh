# Sourced by the scripts beside it: runs a temporary PostgreSQL server on loopback.
postgres_bin=${POSTGRES_BIN:-$(printf '%s\n' /usr/lib/postgresql/*/bin | sort -V | tail -n 1)}
if [ ! -x "$postgres_bin/initdb" ]; then
  echo "$0: install PostgreSQL 15 or later (sudo apt install postgresql), or set POSTGRES_BIN" >&2
  exit 1
fi

# PostgreSQL refuses to run as root.
run_postgres_tool() {
  local prefix=()
  if [ "$(id -u)" -eq 0 ]; then prefix=(runuser -u postgres --); fi
  (cd "$postgres_directory" && "${prefix[@]}" "$postgres_bin/$1" -D data "${@:2}" >/dev/null)
}

start_postgres() {
  local port=$1 options=$2
  postgres_directory=$(mktemp -d)
  if [ "$(id -u)" -eq 0 ]; then chown postgres "$postgres_directory"; fi
  run_postgres_tool initdb -U postgres -A trust -E UTF8 --locale=C --no-sync
  run_postgres_tool pg_ctl start -l server.log \
    -o "-p $port -c listen_addresses=127.0.0.1 -c unix_socket_directories= -c fsync=off $options"
}

# Prints the end of the server's log if exit_status is not 0.
stop_postgres() {
  local exit_status=$1
  if [ -n "${postgres_directory:-}" ]; then
    if [ -f "$postgres_directory/data/postmaster.pid" ]; then run_postgres_tool pg_ctl stop -m fast; fi
    if [ "$exit_status" -ne 0 ]; then tail "$postgres_directory/server.log" >&2 || true; fi
    rm -rf "$postgres_directory"
  fi
}
