# Sourced by "peerquery demo" and bin/check. Installs the missing programs: system packages with apt,
# and those that the distribution lacks with micromamba, below tool_directory.

tool_directory=${HOME:-}/.local/share/peerquery
script_directory=${BASH_SOURCE[0]%/*}

has_program() {
  PATH=$PATH:/usr/sbin command -v "$1" >/dev/null
}

# On a terminal, asks first, and lets sudo ask for a password. Exits if the packages stay missing.
install_system_packages() {
  [ $# -gt 0 ] || return 0
  local reply apt=(env DEBIAN_FRONTEND=noninteractive apt-get -q -o DPkg::Lock::Timeout=300) sudo=(sudo --non-interactive)
  if [ -t 0 ] && has_program apt-get; then
    read -r -p "peerquery: install the system packages $* with apt? [y/N] " reply || true
    if [[ $reply != [yY]* ]]; then
      echo "peerquery: nothing was installed. Install $*, then run the command again." >&2
      exit 1
    fi
    sudo=(sudo)
  fi
  [ "$(id -u)" -eq 0 ] || apt=("${sudo[@]}" "${apt[@]}")
  # One unreachable package source fails the update, but need not fail the installation.
  if ! has_program apt-get || ! { "${apt[@]}" update; "${apt[@]}" install -y --no-install-recommends "$@"; } >&2; then
    echo "peerquery: cannot install the Debian packages $*. Install them or their equivalents, then run the command again." >&2
    return 1
  fi
}

# Usage: install_conda_package DIRECTORY_NAME PACKAGE...
install_conda_package() {
  echo "peerquery: installing ${*:2} in $tool_directory/$1" >&2
  micromamba create -q -y -p "$tool_directory/$1" --override-channels -c conda-forge "${@:2}" >&2
}

# After a failure, java-home.sh lists the other ways to get a JDK.
install_jdk() {
  if (. "$script_directory/java-home.sh") 2>/dev/null; then
    return
  elif has_program micromamba; then
    install_conda_package jdk openjdk=25 || true
  else
    install_system_packages openjdk-25-jdk-headless || true
  fi
}

install_maven() {
  has_program mvn || install_system_packages maven
}

has_node_20() {
  has_program npm && node -e 'process.exit(parseInt(process.versions.node) < 20 ? 1 : 0)'
}

# Adds the tools that an earlier run installed to PATH.
use_installed_tools() {
  export PATH=$tool_directory/node/bin:$PATH:$tool_directory/mysql/bin:$tool_directory/python-lint/bin
}

# The tests start their own database servers and browser.
install_test_tools() {
  local packages=() program
  for program in curl python3 pgbouncer; do
    has_program "$program" || packages+=("$program")
  done
  has_program mvn || packages+=(maven)
  has_program "${CHROMIUM:-chromium}" || packages+=(chromium)
  has_program mariadbd || packages+=(mariadb-server)
  has_program postgres || compgen -G '/usr/lib/postgresql/*/bin/postgres' >/dev/null || packages+=(postgresql)
  has_program psql || packages+=(postgresql-client)
  /usr/bin/python3 -c 'import psycopg' 2>/dev/null || packages+=(python3-psycopg)
  # Debian 12 packages Node.js 18, and Debian 13 packages 20.
  has_node_20 || has_program micromamba || packages+=(nodejs npm)
  install_system_packages "${packages[@]}"
  # Ubuntu has no firefox-esr. The tests that need one of these programs are skipped without it, except in CI.
  has_program "${FIREFOX:-firefox-esr}" || (install_system_packages firefox-esr) || true
  has_program soffice || (install_system_packages libreoffice-calc-nogui) || true
  has_program promtool || (install_system_packages prometheus) || true

  if has_program micromamba; then
    has_node_20 || install_conda_package node nodejs=20
    # Debian has no MySQL server. Its mysqld is a link to MariaDB's, which the tests ignore.
    [ -x "$tool_directory/mysql/bin/mysqld" ] || install_conda_package mysql mysql-server
    [ -x "$tool_directory/python-lint/bin/mypy" ] || install_conda_package python-lint ruff=0.16 mypy=2.3
    hash -r
  fi
  if ! has_node_20; then
    echo "peerquery: the console's tests need Node.js 20 or later. Put it or micromamba on PATH." >&2
    return 1
  fi
}
