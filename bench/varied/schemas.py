"""Derives the tables and the peer.yaml settings of a layout."""

from dataclasses import dataclass, field
from random import Random

import vocabulary
from layouts import Code, Layout
from records import NAME_PLACEHOLDER


@dataclass
class Table:
    columns: dict[str, str] = field(default_factory=dict)  # Column -> SQLite type.
    primary_key: str | None = None
    references: dict[str, tuple[str, str]] = field(default_factory=dict)
    indexes: list[str] = field(default_factory=list)

    def add_column(
        self, name: str, column_type: str = "TEXT", indexed: bool = False, reference: tuple[str, str] | None = None
    ) -> None:
        self.columns[name] = column_type
        if reference:
            self.references[name] = reference
        if (indexed or reference) and name not in self.indexes:
            self.indexes.append(name)


def create_keyed_table() -> Table:
    return Table({"id": "INTEGER"}, "id")


def get_stored_name(layout: Layout, table: str) -> str:
    return table + "_internal" if layout.has_view and table == layout.item_table else table


def build_tables(layout: Layout, random: Random) -> dict[str, Table]:
    names = layout.names
    item = create_keyed_table() if layout.key_style == "surrogate" else Table(primary_key=layout.item_key)
    item.add_column(names["shelfmark"], indexed=layout.key_style != "natural")
    item.add_column(names["modified"])
    if layout.has_public_flag:
        item.add_column(names["public"], "INTEGER")
    tables = {layout.item_table: item}
    has_search_indexes = layout.is_portal or random.random() < 0.9

    def get_child_table(name: str) -> Table:
        assert layout.item_key, f"child table {name} needs an item key, but layout {layout.peer} has none"
        table = tables.setdefault(name, create_keyed_table() if random.random() < 0.5 else Table())
        table.add_column(
            layout.item_reference, item.columns[layout.item_key], reference=(layout.item_table, layout.item_key)
        )
        return table

    def add_code(table: Table, code: Code) -> None:
        is_text = isinstance(next(iter(code.values.values())), str)
        table.add_column(
            code.column, "TEXT" if is_text else "INTEGER", reference=(code.table, "id") if code.table else None
        )
        if code.table:
            tables[code.table] = Table({"id": "INTEGER", "code": "TEXT"}, "id")

    def add_name_columns(table: Table, role: str) -> None:
        for index, column in enumerate(layout.get_name_columns(role)):
            table.add_column(column, indexed=has_search_indexes and (index == 0 or random.random() < 0.5))
        if layout.authority_prefix is not None:
            table.add_column(layout.get_authority_column(role), indexed=has_search_indexes)

    if layout.kind:
        add_code(item, layout.kind)
    if layout.has_person_table:
        person = tables[names["person"]] = create_keyed_table()
        add_name_columns(person, "sender")
        if layout.has_birth_year:
            person.add_column(names["born"], "INTEGER")
    owners = (
        [(get_child_table(layout.party_table), "person")] if layout.role else [(item, "sender"), (item, "addressee")]
    )
    for table, concept in owners:
        if layout.role:
            add_code(table, layout.role)
        if layout.has_person_table:
            table.add_column(names[concept] + "_id", "INTEGER", reference=(names["person"], "id"))
        else:
            add_name_columns(table, concept)
    date_type = {"date": "DATE", "pair": "DATE", "year": "INTEGER"}.get(layout.date_format, "TEXT")
    for name, location in layout.fields.items():
        if location.foreign_key:
            table = tables[location.table] = create_keyed_table()
            item.add_column(location.foreign_key, "INTEGER", reference=(location.foreign_key.removesuffix("_id"), "id"))
            if location.storage == "collection":
                collection = tables[names["collection"]] = create_keyed_table()
                collection.add_column(names["title"])
                collection.add_column(location.table + "_id", "INTEGER", reference=(location.table, "id"))
        else:
            table = item if location.storage == "inline" else get_child_table(location.table)
        index_rate = {"date": 0.8, "title": 0.3, "place": 0.5, "subject": 0.8}.get(name, 0)
        for column in location.columns:
            table.add_column(
                column, {"date": date_type, "extent": "INTEGER"}.get(name, "TEXT"), random.random() < index_rate
            )

    table_count = max(
        4, len(tables), round(4 * 15 ** random.random() ** (2.5 if layout.party_style == "inline" else 0.8))
    )
    for name in random.sample(
        vocabulary.AUXILIARY_TABLES, min(len(vocabulary.AUXILIARY_TABLES), table_count - len(tables))
    ):
        table = (
            get_child_table(name)
            if layout.item_key and random.random() < 0.3
            else tables.setdefault(name, create_keyed_table())
        )
        table.columns |= {"remark": "TEXT", "entered": "DATE"}
    return tables


def build_settings(layout: Layout, tables: dict[str, Table]) -> dict[str, object]:
    item, names = layout.item_table, layout.names
    settings: dict[str, object] = {
        "full_name": layout.institution,
        "tables": [name for name in tables if get_stored_name(layout, name) == name],
    }
    types = {}
    if layout.has_view:
        settings["views"] = {
            item: f"SELECT {', '.join(tables[item].columns)} FROM {get_stored_name(layout, item)} WHERE id % 50 <> 0"
        }
        settings["primary_keys"] = {item: "id"}
        settings["references"] = {
            f"{name}.{column}": ".".join(reference)
            for name, table in tables.items()
            for column, reference in table.references.items()
            if item in (name, reference[0])
        }
        types = {
            f"{item}.{column}": column_type.lower()
            for column, column_type in tables[item].columns.items()
            if column != "id" and column not in tables[item].references
        }
    if layout.date_format == "period":
        types[f"{layout.fields['date'].table}.{names['date']}"] = "period"
    settings["types"] = types
    settings["code_tables"] = [code.table for code in (layout.kind, layout.role) if code and code.table]
    settings["records"] = {
        name: layout.item_reference
        for name, table in tables.items()
        if layout.item_reference in table.references and name not in vocabulary.AUXILIARY_TABLES
    }
    if layout.key_style == "natural":
        settings["peer_scoped"] = [f"{item}.{layout.item_key}"]
    if layout.has_public_flag:
        settings["defaults"] = {f"{item}.{names['public']}": 1}
    if layout.has_person_table:
        settings["null_values"] = {f"{names['person']}.{layout.get_name_columns('sender')[0]}": [NAME_PLACEHOLDER]}
    if layout.item_key:
        settings["links"] = {item: f"https://{layout.peer.replace('_', '-')}.example.org/record/{{{layout.item_key}}}"}
    return {key: value for key, value in settings.items() if value}
