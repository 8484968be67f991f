#!/usr/bin/env python3
"""Generates a network of regional archives, libraries and editions, with its queries, edits and writes."""

import argparse
import json
import os
from collections.abc import Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import cache
from pathlib import Path
from random import Random

from databases import write_member
from mappings import Mapping
from population import Population
from queries import generate_queries
from topology import Member, create_links, create_members

EDIT_COUNT = 300


@cache
def create_network(seed: int, peer_count: int) -> tuple[Population, list[Member]]:
    random = Random(f"{seed} members")
    population = Population(random, peer_count)
    return population, create_members(random, population, peer_count)


def write_peer(output_directory: Path, seed: int, peer_count: int, index: int) -> None:
    population, members = create_network(seed, peer_count)
    member = members[index]
    write_member(Random(f"{seed} {member.name}"), population, member, output_directory / "peers" / member.name)


def write_json_lines(path: Path, lines: Iterable[dict[str, object]]) -> None:
    with path.open("w", encoding="utf-8") as file:
        file.writelines(json.dumps(line, ensure_ascii=False) + "\n" for line in lines)


def generate_edits(random: Random, mappings: list[Mapping]) -> Iterator[dict[str, object]]:
    for revision, mapping in enumerate(random.choices(mappings, k=EDIT_COUNT), 1):
        yield {"mapping": mapping.name, "sql": mapping.format_sql(revision)}


def generate_writes(members: list[Member]) -> Iterator[dict[str, object]]:
    """No rule or query reads these columns. Items without a primary key stay as is: their ids are digests."""
    for member in members:
        table = member.layout.item_table if member.layout.has_primary_key else "accession"
        column = "revision" if member.layout.has_primary_key else "entry_year"
        yield {"peer": member.name, "sql": f"UPDATE {table} SET {column} = {column} + 1 WHERE id = 1"}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", metavar="OUTPUT", type=Path, help="a directory that does not exist yet")
    parser.add_argument("--peers", type=int, default=800)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--queries", type=int, default=100_000)
    arguments = parser.parse_args()
    if arguments.peers < 2:
        parser.error(f"--peers must be at least 2, but is {arguments.peers}")
    if arguments.output_directory.exists():
        parser.error(f"OUTPUT {arguments.output_directory} already exists")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    output_directory, seed, peer_count = arguments.output_directory, arguments.seed, arguments.peers
    population, members = create_network(seed, peer_count)
    (output_directory / "mappings").mkdir(parents=True)
    with ProcessPoolExecutor(min(8, os.cpu_count() or 1)) as executor:
        futures = [executor.submit(write_peer, output_directory, seed, peer_count, i) for i in range(peer_count)]
        random = Random(f"{seed} mappings")
        mappings = [Mapping(random, source, target) for source, target in create_links(random, members)]
        for mapping in mappings:
            (output_directory / "mappings" / f"{mapping.name}.sql").write_text(mapping.format_sql(), encoding="utf-8")
        write_json_lines(output_directory / "edits.jsonl", generate_edits(random, mappings))
        write_json_lines(output_directory / "writes.jsonl", generate_writes(members))
        # A member that only exports has no network search for its researchers.
        askers = list(dict.fromkeys(mapping.target for mapping in mappings))
        queries = generate_queries(Random(f"{seed} queries"), population, askers, arguments.queries)
        write_json_lines(output_directory / "queries.jsonl", queries)
        for future in futures:
            future.result()
    print(f"{peer_count} peers, {len(mappings)} mappings and {arguments.queries} queries in {output_directory}")


if __name__ == "__main__":
    main()
