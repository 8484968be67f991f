"""Writes a member's catalog.db and peer.yaml."""

import json
import sqlite3
from collections import defaultdict
from contextlib import closing
from pathlib import Path
from random import Random

from layouts import Layout
from population import Population
from records import Cell, encode_value, generate_items
from topology import Member
from vocabulary import PERSON_FIELDS

Schema = dict[str, dict[str, str]]
Rows = dict[str, list[dict[str, Cell]]]
PRIMARY_KEY = "INTEGER PRIMARY KEY"
DATE_TYPES = {"date": "DATE", "pair": "DATE", "year": "INTEGER"}
AUXILIARY_TABLES = [
    subject + suffix
    for suffix in ("", "_type", "_event", "_note")
    for subject in "accession shelf scan loan treatment exhibition licence donor appraisal transfer box reel".split()
]


def create_schema(layout: Layout) -> Schema:
    """Returns the SQL type of each column of each table that holds fields."""
    item_columns = {"id": PRIMARY_KEY} if layout.has_primary_key else {}
    item_type = f"INTEGER REFERENCES {layout.item_table}(id)"
    schema = {layout.item_table: item_columns}
    if layout.has_hierarchy:
        item_columns["parent_id"] = item_type
    if layout.has_public_flag:
        item_columns["is_public"] = "INTEGER"
    if layout.has_role_table:
        schema["role"] = {"id": PRIMARY_KEY, "term": "TEXT"}
    for field, storage in layout.fields.items():
        columns = item_columns
        if storage.detail_table:
            columns = schema.setdefault(storage.detail_table, {"id": PRIMARY_KEY, layout.item_reference: item_type})
        if storage.discriminator:
            column, literal = storage.discriminator
            code_type = "INTEGER" if literal.isdigit() else "TEXT"
            columns[column] = "INTEGER REFERENCES role(id)" if layout.has_role_table else code_type
        if storage.lookup_table:
            columns[storage.lookup_reference] = f"INTEGER REFERENCES {storage.lookup_table}(id)"
            columns = schema.setdefault(storage.lookup_table, {"id": PRIMARY_KEY})
        for part, column in storage.columns.items():
            text_type = "INTEGER" if part == "born" else "TEXT"
            columns[column] = DATE_TYPES.get(layout.date_style, "TEXT") if field == "date" else text_type
    item_columns["revision"] = "INTEGER"
    return schema


def create_rows(random: Random, population: Population, member: Member) -> Rows:
    layout = member.layout
    rows: Rows = defaultdict(list)
    rows["role"] = [{"term": field} for field in PERSON_FIELDS]
    lookup_ids: dict[tuple[Cell, ...], int] = {}
    for item in generate_items(random, population, member):
        item_row: dict[str, Cell] = {
            "parent_id": item.parent_id,
            "is_public": int(random.random() < 0.93),
            "revision": 1,
        }
        rows[layout.item_table].append(item_row)
        for field, storage in layout.fields.items():
            for value in item.values.get(field, [])[: None if storage.detail_table else 1]:
                parts = encode_value(layout, field, value)
                cells = {column: parts[part] for part, column in storage.columns.items()}
                if storage.lookup_table:
                    lookup_key = (storage.lookup_table, *cells.values())
                    if lookup_key not in lookup_ids:
                        rows[storage.lookup_table].append(cells)
                        lookup_ids[lookup_key] = len(rows[storage.lookup_table])
                    cells = {storage.lookup_reference: lookup_ids[lookup_key]}
                if storage.discriminator:
                    cells[storage.discriminator[0]] = storage.discriminator[1].strip("'")
                if storage.detail_table:
                    cells[layout.item_reference] = len(rows[layout.item_table])
                    rows[storage.detail_table].append(cells)
                else:
                    item_row.update(cells)
    return rows


def list_indexed_columns(random: Random, layout: Layout, schema: Schema) -> list[tuple[str, str]]:
    """Products index their foreign keys and most search fields. Other databases have few indexes."""
    is_product = layout.product not in ("custom", "spreadsheet")
    columns = [
        (table, name) for table in schema for name, sql_type in schema[table].items() if "REFERENCES" in sql_type
    ]
    for field in ("shelfmark", "date", *PERSON_FIELDS):
        storage = layout.fields[field]
        table = storage.lookup_table or storage.detail_table or layout.item_table
        columns += [(table, name) for part, name in storage.columns.items() if part not in ("given", "born", "end")]
    return [
        (table, name)
        for table, name in dict.fromkeys(columns)
        if random.random() < (0.3 if not is_product else 1 if name.endswith("_id") else 0.7)
    ]


def format_configuration(member: Member) -> str:
    layout, item_table = member.layout, member.layout.item_table
    settings: dict[str, object] = {"full_name": member.full_name, "tables": "all"}
    if records := {s.detail_table: layout.item_reference for s in layout.fields.values() if s.detail_table}:
        settings["records"] = records
    if layout.has_primary_key:
        settings["links"] = {item_table: f"https://example.org/{member.name}/{{id}}"}
    if layout.date_style == "period":
        settings["types"] = {f"{item_table}.{layout.fields['date'].columns['value']}": "period"}
    if layout.has_hierarchy:
        settings["hierarchies"] = {item_table: "parent_id"}
    if layout.has_public_flag:
        settings["defaults"] = {f"{item_table}.is_public": 1}
    if layout.has_role_table:
        settings["code_tables"] = ["role"]
    return "".join(f"{key}: {json.dumps(value, ensure_ascii=False)}\n" for key, value in settings.items())


def write_member(random: Random, population: Population, member: Member, peer_directory: Path) -> None:
    schema, rows = create_schema(member.layout), create_rows(random, population, member)
    indexed_columns = list_indexed_columns(random, member.layout, schema)
    auxiliary_count = 3 if member.layout.product == "spreadsheet" else 3 + int(random.expovariate(1 / 10))
    for table in AUXILIARY_TABLES[:auxiliary_count]:
        schema[table] = {"id": PRIMARY_KEY, "label": "TEXT", "entry_year": "INTEGER"}
        row_count = random.randrange(3, 80)
        rows[table] = [{"label": f"{table} {n}", "entry_year": random.randrange(1950, 2025)} for n in range(row_count)]
    peer_directory.mkdir(parents=True)
    (peer_directory / "peer.yaml").write_text(format_configuration(member), encoding="utf-8")
    with closing(sqlite3.connect(peer_directory / "catalog.db")) as connection:
        connection.executescript("PRAGMA synchronous = OFF; BEGIN")
        for table, columns in schema.items():
            connection.execute(f"CREATE TABLE {table} ({', '.join(map(' '.join, columns.items()))})")
            statement = f"INSERT INTO {table} VALUES ({', '.join('?' * len(columns))})"
            connection.executemany(statement, (tuple(map(row.get, columns)) for row in rows[table]))
        for table, column in indexed_columns:
            connection.execute(f"CREATE INDEX ix_{table}_{column} ON {table} ({column})")
        connection.commit()
