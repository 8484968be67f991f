"""Writes one peer's catalog.db and peer.yaml."""

import json
import sqlite3
from contextlib import closing
from pathlib import Path
from random import Random

import population
import vocabulary
from layouts import Layout
from records import PersonEntry, Record, RecordSource, Value
from schemas import Table, build_settings, build_tables, get_stored_name

Row = dict[str, Value]


class RowBuffer:
    """Distributes records over the tables of a layout."""

    def __init__(self, layout: Layout, tables: dict[str, Table]):
        self.layout = layout
        self.rows: dict[str, list[Row]] = {name: [] for name in tables}
        self.row_ids: dict[tuple[str, object], int] = {}

    def intern_row(self, table: str, identity: object, row: Row) -> int:
        """Returns the id of the row of table with this identity, and inserts row if there is none."""
        if (table, identity) not in self.row_ids:
            self.row_ids[table, identity] = len(self.rows[table]) + 1
            self.rows[table].append(row | {"id": self.row_ids[table, identity]})
        return self.row_ids[table, identity]

    def get_item_reference(self, item: Row) -> Row:
        """Returns the foreign key cell that references item, or no cell if the layout has no item key."""
        return {self.layout.item_reference: item[self.layout.item_key]} if self.layout.item_key else {}

    def get_party_cells(self, role: str, entry: PersonEntry) -> Row:
        layout = self.layout
        cells: Row = dict(zip(layout.get_name_columns(role), entry.names))
        cells[layout.get_authority_column(role)] = entry.authority
        if not layout.has_person_table:
            return cells
        cells[layout.names["born"]] = entry.born
        return {
            layout.names["person" if layout.role else role] + "_id": self.intern_row(
                layout.names["person"], entry, cells
            )
        }

    def add_record(self, number: int, record: Record, is_public: bool) -> None:
        layout, names = self.layout, self.layout.names
        item: Row = {
            "id": number,
            names["shelfmark"]: record.shelfmark,
            names["public"]: int(is_public),
            names["modified"]: "2024-03-01",
        }
        reference = self.get_item_reference(item)
        if layout.kind:
            item[layout.kind.column] = layout.kind.values[record.kind]
        for role, entry in record.parties:
            if layout.role:
                self.rows[layout.party_table].append(
                    reference | {layout.role.column: layout.role.values[role]} | self.get_party_cells(role, entry)
                )
            else:
                item |= self.get_party_cells(role, entry)
        for name, field in layout.fields.items():
            for values in record.fields.get(name, ()):
                cells = dict(zip(field.columns, values))
                if field.storage == "inline":
                    item |= cells
                elif field.foreign_key:
                    row_id = self.intern_row(field.table, values, cells)
                    if field.storage == "collection":
                        collection: Row = {
                            names["title"]: f"Nachlass {record.collection + 1}",
                            field.table + "_id": row_id,
                        }
                        row_id = self.intern_row(names["collection"], (record.collection, row_id), collection)
                    item[field.foreign_key] = row_id
                else:
                    code = dict([layout.get_role_cell(name)]) if field.storage == "attribute" else {}
                    self.rows[field.table].append(reference | code | cells)
        self.rows[layout.item_table].append(item)


def create_tables(connection: sqlite3.Connection, layout: Layout, tables: dict[str, Table]) -> None:
    for name, table in tables.items():
        stored_name = get_stored_name(layout, name)
        definitions = [
            f"{column} {column_type}" + (" NOT NULL PRIMARY KEY" if column == table.primary_key else "")
            for column, column_type in table.columns.items()
        ]
        definitions += [
            f"FOREIGN KEY ({column}) REFERENCES {get_stored_name(layout, parent)} ({key})"
            for column, (parent, key) in table.references.items()
        ]
        connection.execute(f"CREATE TABLE {stored_name} ({', '.join(definitions)})")
        for column in table.indexes:
            connection.execute(f"CREATE INDEX index_{name}__{column} ON {stored_name} ({column})")
    connection.execute("CREATE TABLE access_log (id INTEGER PRIMARY KEY, action TEXT)")


def write_peer(directory: Path, seed: int, layout: Layout, peer_count: int, region: int, size_factor: float) -> None:
    random = Random(f"{seed}/database/{layout.peer}")
    tables = build_tables(layout, random)
    directory.mkdir(parents=True)
    settings = build_settings(layout, tables)
    (directory / "peer.yaml").write_text(
        "".join(f"{key}: {json.dumps(value, ensure_ascii=False)}\n" for key, value in settings.items()), "utf-8"
    )
    target_bytes = size_factor * 500_000 * 3.8 ** random.random()
    source, buffer = RecordSource(seed, layout, peer_count, region), RowBuffer(layout, tables)
    for code in (layout.kind, layout.role):
        if code and code.table:
            buffer.rows[code.table] = [
                {"id": value, "code": code.labels[concept]} for concept, value in code.values.items()
            ]
    inserted_counts = dict.fromkeys(tables, 0)
    record_count, batch_size = 0, max(10, round(200 * size_factor))
    with (
        closing(sqlite3.connect(":memory:")) as connection,
        closing(sqlite3.connect(directory / "catalog.db")) as output,
    ):
        create_tables(connection, layout, tables)
        while (
            connection.execute("SELECT page_count * page_size FROM pragma_page_count, pragma_page_size").fetchone()[0]
            < target_bytes
            or record_count < 600 * size_factor
        ):
            for record_count in range(record_count + 1, record_count + 1 + batch_size):
                buffer.add_record(record_count, source.draw_record(record_count), random.random() < 0.95)
            for name, table in tables.items():
                if name in vocabulary.AUXILIARY_TABLES:
                    buffer.rows[name] += [
                        {
                            **buffer.get_item_reference(random.choice(buffer.rows[layout.item_table])),
                            "remark": random.choice(population.WORDS),
                            "entered": f"{random.randint(1990, 2025)}-06-01",
                        }
                        for _ in range(3)
                    ]
                connection.executemany(
                    f"INSERT INTO {get_stored_name(layout, name)} VALUES ({', '.join('?' * len(table.columns))})",
                    (tuple(map(row.get, table.columns)) for row in buffer.rows[name][inserted_counts[name] :]),
                )
                inserted_counts[name] = len(buffer.rows[name])
        connection.commit()
        output.execute("PRAGMA synchronous = OFF")
        connection.backup(output)
        if random.random() < 0.4:
            output.execute("PRAGMA journal_mode = WAL")
