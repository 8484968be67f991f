#!/usr/bin/env python3
"""Generates a peerquery network with queries.jsonl, edits.jsonl and writes.jsonl."""

import argparse
import json
import os
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from random import Random
from typing import Iterable, Iterator

from databases import write_peer
from layouts import Layout, draw_layout
from mappings import MappingWriter
from queries import draw_queries
from schemas import get_stored_name
from topology import build_topology


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, metavar="OUTPUT")
    parser.add_argument("--peers", type=int, default=800)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--queries", type=int, default=50_000)
    parser.add_argument("--links", type=int, help="linked pairs of peers, at least peers - 1 (default: 2 * peers)")
    parser.add_argument(
        "--two-way-share", type=float, default=0.6, help="approximate share of links with two mappings (default: 0.6)"
    )
    parser.add_argument(
        "--size-factor", type=float, default=1, help="multiplies the size of each database (default: 1)"
    )
    arguments = parser.parse_args()
    if arguments.peers < 3:
        parser.error(f"--peers must be at least 3, got {arguments.peers}")
    if not 0 <= arguments.two_way_share <= 1:
        parser.error(f"--two-way-share must be between 0 and 1, got {arguments.two_way_share}")
    if arguments.output_directory.exists():
        parser.error(f"OUTPUT already exists: {arguments.output_directory}")
    return arguments


def write_json_lines(path: Path, objects: Iterable[object]) -> None:
    with path.open("w", encoding="utf-8") as file:
        file.writelines(json.dumps(value, ensure_ascii=False) + "\n" for value in objects)


def build_writes(layouts: list[Layout]) -> Iterator[dict[str, str]]:
    """Yields commits to an unpublished table, and to a published column that no mapping or query reads."""
    for layout in layouts:
        yield {"peer": layout.peer, "sql": "INSERT INTO access_log (action) VALUES ('reading room order')"}
        if layout.item_key:
            table, column = get_stored_name(layout, layout.item_table), layout.names["modified"]
            yield {
                "peer": layout.peer,
                "sql": f"UPDATE {table} SET {column} = date({column}, '+1 day') WHERE rowid = 17",
            }


def main() -> None:
    arguments = parse_arguments()
    output_directory, seed, peer_count = arguments.output_directory, arguments.seed, arguments.peers
    random = Random(f"{seed}/topology")
    topology = build_topology(peer_count, arguments.links or 2 * peer_count, arguments.two_way_share, random)
    layouts = [draw_layout(seed, index, index < topology.region_count) for index in range(peer_count)]
    (output_directory / "mappings").mkdir(parents=True)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        futures = [
            executor.submit(
                write_peer,
                output_directory / "peers" / layout.peer,
                seed,
                layout,
                peer_count,
                region,
                arguments.size_factor,
            )
            for layout, region in zip(layouts, topology.regions)
        ]
        edits = []
        for source, target in topology.mappings:
            name = f"{layouts[source].peer}_to_{layouts[target].peer}"
            writer = MappingWriter(seed, layouts[source], layouts[target])
            (output_directory / "mappings" / f"{name}.sql").write_text(writer.render_sql(), "utf-8")
            edits.append({"mapping": name, "sql": writer.render_sql(revised=True)})
        random.shuffle(edits)
        write_json_lines(output_directory / "edits.jsonl", edits)
        write_json_lines(output_directory / "writes.jsonl", build_writes(layouts))
        write_json_lines(output_directory / "queries.jsonl", draw_queries(seed, layouts, arguments.queries))
        for future in futures:
            future.result()
    print(f"{peer_count} peers, {len(edits)} mappings and {arguments.queries} queries in {output_directory}")


if __name__ == "__main__":
    main()
