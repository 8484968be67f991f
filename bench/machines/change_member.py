"""Commits to this host's database once a minute, publishes in the member's turn, and prints each publish."""

import argparse
import contextlib
import json
import sqlite3
import time
from http.client import HTTPException
from pathlib import Path

from peers import PeerClient, read_peers

COMMIT_INTERVAL_SECONDS = 60
PUBLISH_INTERVAL_SECONDS = 3600
PUBLISH_TIMEOUT_SECONDS = 3600
# Coprime to the member count, so that the roles, which the first members have, publish throughout the interval.
TURN_STRIDE = 337


def commit_change(peer_directory: Path) -> None:
    statement = (peer_directory / "write.sql").read_text().replace("Accession 0", f"Accession {time.time_ns()}")
    with contextlib.closing(sqlite3.connect(peer_directory / "catalog.db", timeout=30)) as connection, connection:
        connection.execute(statement)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("network_directory", type=Path)
    parser.add_argument("state_directory", type=Path)
    parser.add_argument("host")
    parser.add_argument("start_time", type=int, help="a Unix time, the same on all hosts")
    parser.add_argument("--frequent-every", type=int, default=100, help="one member in this many publishes often")
    parser.add_argument("--frequent-seconds", type=int, default=300, help="the interval of those members")
    arguments = parser.parse_args()
    peers = list(read_peers(arguments.state_directory).values())
    index = [peer["host"] for peer in peers].index(arguments.host)
    peer_directory = arguments.network_directory / "peers" / peers[index]["name"]
    client = PeerClient(arguments.state_directory)
    is_frequent = (index + 1) % arguments.frequent_every == 0
    interval_seconds = arguments.frequent_seconds if is_frequent else PUBLISH_INTERVAL_SECONDS
    publish_time = arguments.start_time + index * TURN_STRIDE % len(peers) / len(peers) * interval_seconds
    while publish_time < time.time():
        publish_time += interval_seconds
    while True:
        time.sleep(max(0, min(COMMIT_INTERVAL_SECONDS, publish_time - time.time())))
        commit_change(peer_directory)
        start_time = time.time()
        if start_time >= publish_time:
            print(json.dumps({"start": start_time}), flush=True)
            try:
                result = client.send_request(peers[index], "/v1/publish", {}, PUBLISH_TIMEOUT_SECONDS)
            except (OSError, HTTPException) as error:
                result = repr(error)
            print(json.dumps({"start": start_time, "end": time.time(), "result": result}), flush=True)
            publish_time += interval_seconds


if __name__ == "__main__":
    main()
