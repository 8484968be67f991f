"""Sends a network's word searches in an open loop, each with the next word of a file. It checks no rows.

The output has the form of the log of run-load.
"""

import argparse
import contextlib
import gzip
import itertools
import json
import random
import re
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException, HTTPSConnection
from pathlib import Path

from peers import Json, PeerClient, read_peers

TIMEOUT_MILLIS = 2000
MAX_THREAD_COUNT = 2000


class WordSearcher:
    def __init__(self, state_directory: Path) -> None:
        self.peers = read_peers(state_directory)
        self.context = PeerClient(state_directory).context
        self.idle_connections: dict[str, list[HTTPSConnection]] = defaultdict(list)

    def post_query(self, query: Json, word: str) -> tuple[int, bytes]:
        peer = self.peers[query["peer"]]
        try:
            connection = self.idle_connections[peer["name"]].pop()
        except IndexError:
            address = peer["url"].removeprefix("https://")
            connection = HTTPSConnection(address, timeout=2 * TIMEOUT_MILLIS / 1000, context=self.context)
        body = {"sql": query["sql"], "params": [word], "timeout_ms": TIMEOUT_MILLIS, "coverage": "compact"}
        headers = {"Authorization": "Bearer " + peer["query_token"], "Content-Type": "application/json"}
        connection.request("POST", "/v1/query", json.dumps(body).encode(), headers | {"Accept-Encoding": "gzip"})
        response = connection.getresponse()
        content = response.read()
        self.idle_connections[peer["name"]].append(connection)
        return response.status, gzip.decompress(content) if response.getheader("Content-Encoding") else content

    def search_word(self, query: Json, word: str, start_time: float) -> None:
        status, content = 0, b""
        with contextlib.suppress(OSError, HTTPException):
            status, content = self.post_query(query, word)
        elapsed_micros = round((time.time() - start_time) * 1e6)
        # Parsing the whole answer would limit the rate.
        identifier = re.search(rb'"query_id":"(\w+)"', content)
        unreached = content.partition(b'"unreached":[')[2].partition(b'"excluded"')[0]
        reasons = re.findall(rb'"reason":"(\w+)"', unreached)
        outcome = "refused" if status != 200 else "unexplained_partial" if reasons else "complete"
        reason = f"HTTP {status}" if status != 200 else reasons[0].decode() if reasons else ""
        print(
            f"sample id={identifier[1].decode() if identifier else ''} start_unix_ms={round(start_time * 1000)}"
            f" elapsed_us={elapsed_micros} asker={query['peer']} kind=word_search outcome={outcome}"
            f" byte_count={len(content)} unreached_count={len(reasons)} reason={reason}: {word}\n",
            end="",
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("query_file", type=Path, help="from 'peerquery generate --queries'")
    parser.add_argument("state_directory", type=Path)
    parser.add_argument("word_file", type=Path)
    parser.add_argument("rate", type=float)
    parser.add_argument("duration_seconds", type=int)
    parser.add_argument("--pages", action="store_true", help="send only the searches with LIMIT")
    arguments = parser.parse_args()
    queries = [
        query
        for query in map(json.loads, arguments.query_file.read_text().splitlines())
        if query["kind"] == "word_search" and len(query["params"]) == 1
        if "LIMIT" in query["sql"] or not arguments.pages
    ]
    searcher = WordSearcher(arguments.state_directory)
    start_time = time.time()
    end_time = start_time + arguments.duration_seconds
    with ThreadPoolExecutor(MAX_THREAD_COUNT) as executor:
        for query, word in zip(itertools.cycle(queries), itertools.cycle(arguments.word_file.read_text().split())):
            start_time += random.expovariate(arguments.rate)
            if start_time > end_time:
                break
            time.sleep(max(0, start_time - time.time()))
            executor.submit(searcher.search_word, query, word, start_time)


if __name__ == "__main__":
    main()
