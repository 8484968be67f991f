"""Builds a SELECT over one layout, and adds the joins that the requested values need."""

from dataclasses import dataclass

from conversions import quote_literal
from layouts import Code, Layout


@dataclass(frozen=True)
class Style:
    """Conventions of one SQL author."""

    alias_length: int = 1
    joins_code_tables: bool = False
    separator: str = " "


@dataclass(frozen=True)
class Party:
    """SQL expressions for one person of an item."""

    names: list[str]
    authority: str | None
    key: str
    alias: str


class Select:
    def __init__(self, layout: Layout, style: Style, table: str | None = None, qualifier: str = "", only: bool = False):
        self.layout, self.style, self.qualifier = layout, style, qualifier
        self.aliases: dict[str, str] = {}
        self.conditions: list[str] = []
        table = table or layout.item_table
        self.root = self.create_alias("root", table)
        self.item = self.root if table == layout.item_table else None
        self.clauses = [f"FROM {'ONLY ' if only else ''}{qualifier}{table} {self.root}"]

    def create_alias(self, purpose: str, table: str) -> str:
        stem = table[: self.style.alias_length]
        candidates = [stem] + [f"{stem}{number}" for number in range(2, 40)]
        self.aliases[purpose] = next(alias for alias in candidates if alias not in self.aliases.values())
        return self.aliases[purpose]

    def join_table(self, purpose: str, table: str, condition: str, required: bool) -> str:
        """Joins table once for each purpose and returns its alias, for which `@` stands in condition."""
        if purpose not in self.aliases:
            alias = self.create_alias(purpose, table)
            self.clauses.append(
                f"{'' if required else 'LEFT '}JOIN {self.qualifier}{table} {alias} ON {condition.replace('@', alias)}"
            )
        return self.aliases[purpose]

    def join_item(self) -> str:
        layout = self.layout
        self.item = self.item or self.join_table(
            "item", layout.item_table, f"@.{layout.item_key} = {self.root}.{layout.item_reference}", True
        )
        return self.item

    def join_child(self, purpose: str, table: str, required: bool, concept: str | None = None) -> str:
        layout = self.layout
        condition = f"@.{layout.item_reference} = {self.join_item()}.{layout.item_key}"
        if concept:
            column, code = layout.get_role_cell(concept)
            condition += f" AND @.{column} = {quote_literal(code)}"
        return self.join_table(purpose, table, condition, required)

    def get_item_identity(self) -> str:
        """Returns the argument of MAKE_KEY that identifies the item."""
        return (
            f"{self.item}.{self.layout.item_key or '*'}" if self.item else f"{self.root}.{self.layout.item_reference}"
        )

    def get_code(self, code: Code, alias: str) -> tuple[str, dict[str, str | int]]:
        """Returns an expression for the code column of alias, and its value for each concept."""
        if code.table and self.style.joins_code_tables:
            return self.join_table(code.table, code.table, f"@.id = {alias}.{code.column}", True) + ".code", dict(
                code.labels
            )
        return f"{alias}.{code.column}", code.values

    def filter_code(self, code: Code, alias: str, concepts: list[str]) -> None:
        expression, values = self.get_code(code, alias)
        literals = [quote_literal(values[concept]) for concept in concepts]
        self.conditions.append(
            f"{expression} = {literals[0]}" if len(literals) == 1 else f"{expression} IN ({', '.join(literals)})"
        )

    def get_lookup_reference(self, name: str, required: bool = False) -> str:
        field = self.layout.fields[name]
        reference = f"{self.join_item()}.{field.foreign_key}"
        if field.storage == "collection":
            alias = self.join_table("collection", self.layout.names["collection"], f"@.id = {reference}", required)
            return f"{alias}.{field.table}_id"
        return reference

    def get_field(self, name: str, required: bool = False) -> list[str]:
        field = self.layout.fields[name]
        if field.storage == "inline":
            alias = self.join_item()
        elif field.foreign_key:
            alias = self.join_table(name, field.table, f"@.id = {self.get_lookup_reference(name, required)}", required)
        else:
            alias = self.join_child(name, field.table, required, name if field.storage == "attribute" else None)
        return [f"{alias}.{column}" for column in field.columns]

    def get_party(self, role: str, required: bool = False, key_only: bool = False) -> Party:
        layout = self.layout
        if layout.party_style == "inline":
            return self.describe_party(self.root, role, f"MAKE_KEY('{role}', {self.get_item_identity()})")
        if layout.party_style == "foreign_key":
            return self.resolve_person(role, f"{self.root}.{layout.names[role]}_id", required, key_only)
        return self.resolve_party_row(
            self.join_child(role, layout.party_table, required, role), role, required, key_only
        )

    def resolve_party_row(self, alias: str, role: str, required: bool, key_only: bool) -> Party:
        if self.layout.party_style == "link":
            return self.resolve_person(role, f"{alias}.{self.layout.names['person']}_id", required, key_only)
        return self.describe_party(alias, role, f"MAKE_KEY('person', {alias}.*)")

    def resolve_person(self, role: str, reference: str, required: bool, key_only: bool) -> Party:
        key = f"MAKE_KEY('person', {reference})"
        if key_only:
            return Party([], None, key, "")
        return self.describe_party(
            self.join_table(f"{role} person", self.layout.names["person"], f"@.id = {reference}", required), role, key
        )

    def describe_party(self, alias: str, role: str, key: str) -> Party:
        layout = self.layout
        authority = None if layout.authority_prefix is None else f"{alias}.{layout.get_authority_column(role)}"
        return Party([f"{alias}.{column}" for column in layout.get_name_columns(role)], authority, key, alias)

    def render_sql(self, outputs: list[str]) -> str:
        where = ["WHERE " + " AND ".join(self.conditions)] if self.conditions else []
        return self.style.separator.join(["SELECT " + ", ".join(outputs), *self.clauses, *where])
