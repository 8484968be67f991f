"""Builds the FROM and WHERE clauses that read fields of a layout, for rules and queries."""

from layouts import Layout


def quote_literal(value: str | int) -> str:
    return str(value) if isinstance(value, int) else "'" + value.replace("'", "''") + "'"


class Select:
    """Starts at the item table. A field's detail table has the alias FIELD_d, and its lookup table FIELD_l."""

    def __init__(self, layout: Layout, table_prefix: str = "", item_alias: str = "i") -> None:
        self.layout = layout
        self.table_prefix = table_prefix
        self.item_alias = item_alias
        self.item_id = f"{item_alias}.id" if layout.has_primary_key else f"{item_alias}.*"
        self.first_table = f"{table_prefix}{layout.item_table} {item_alias}"
        self.joins: dict[str, str] = {}
        self.conditions: list[str] = []

    def add_join(self, table: str, alias: str, condition: str, is_required: bool) -> None:
        """Does nothing if alias is already joined."""
        keyword = "JOIN" if is_required else "LEFT JOIN"
        self.joins.setdefault(alias, f"\n{keyword} {self.table_prefix}{table} {alias} ON {condition}")

    def join_detail(self, field: str, is_required: bool, is_first_table: bool = False) -> str:
        """Returns the alias of the item or detail row of field. With is_first_table, it replaces the item table."""
        storage, alias = self.layout.fields[field], f"{field}_d"
        if not storage.detail_table:
            return self.item_alias
        if alias in self.joins:
            return alias
        reference = f"{alias}.{self.layout.item_reference}"
        joins_role = bool(storage.discriminator) and self.layout.has_role_table and is_required
        conditions = (
            [f"{alias}.{' = '.join(storage.discriminator)}"] if storage.discriminator and not joins_role else []
        )
        if is_first_table:
            self.first_table, self.item_id = f"{self.table_prefix}{storage.detail_table} {alias}", reference
            self.joins[alias] = ""
            self.conditions += conditions
        else:
            condition = " AND ".join([f"{reference} = {self.item_id}", *conditions])
            self.add_join(storage.detail_table, alias, condition, is_required)
        if joins_role:
            self.add_join("role", f"{field}_r", f"{field}_r.id = {alias}.role_id AND {field}_r.term = '{field}'", True)
        return alias

    def join_field(self, field: str, is_required: bool) -> dict[str, str]:
        """Returns the qualified column of each part of field."""
        storage, alias = self.layout.fields[field], self.join_detail(field, is_required)
        if storage.lookup_table:
            reference, alias = f"{alias}.{storage.lookup_reference}", f"{field}_l"
            self.add_join(storage.lookup_table, alias, f"{alias}.id = {reference}", is_required)
        return {part: f"{alias}.{column}" for part, column in storage.columns.items()}

    def format_clauses(self) -> str:
        where_clause = "\nWHERE " + " AND ".join(self.conditions) if self.conditions else ""
        return f"FROM {self.first_table}{''.join(self.joins.values())}{where_clause}"
