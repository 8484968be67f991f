"""Writes the rules of a mapping, with the omissions and filters that its author chose."""

from random import Random

from conversions import Parts, convert_field
from selects import Select, quote_literal
from topology import Member
from vocabulary import PERSON_FIELDS

OMISSION_RATES = {"title": 0, "creator": 0.01, "date": 0.02, "shelfmark": 0.04, "addressee": 0.05, "kind": 0.06}
DEFAULT_OMISSION_RATE = 0.2


class Mapping:
    def __init__(self, random: Random, source: Member, target: Member) -> None:
        self.source, self.target = source, target
        self.name = f"{source.name}_to_{target.name}"
        products = (source.layout.product, target.layout.product)
        # Portals have professional staff, and two installations of one product start from a vendor's template.
        error_factor = 0.25 if "portal" in products or products[0] == products[1] else 1
        self.fields = [
            field
            for field in target.layout.fields
            if (field in source.layout.fields or field == "holder")
            and random.random() >= error_factor * OMISSION_RATES.get(field, DEFAULT_OMISSION_RATE)
        ]
        self.relays_rows = random.random() >= error_factor * 0.05
        self.requires_creator = random.random() < error_factor * 0.1
        self.selects_letters = products[1] == "edition" and "kind" in source.layout.fields and random.random() < 0.7

    def create_select(self, is_stored_only: bool, detail_field: str | None = None) -> Select:
        """Returns a Select of the exported items, or only of detail_field's rows if no filter needs the item."""
        layout = self.source.layout
        select = Select(layout, f"{self.source.name}.")
        if layout.has_public_flag:
            select.conditions.append("i.is_public = 1")
        if self.selects_letters:
            codes = [
                quote_literal(code) for kind, code in layout.codes["kind"].items() if kind in ("letter", "postcard")
            ]
            select.conditions.append(f"{select.join_field('kind', True)['value']} IN ({', '.join(codes)})")
        if detail_field in layout.fields:
            select.join_detail(detail_field, True, is_first_table=not select.conditions)
        if is_stored_only:
            select.first_table = f"ONLY {select.first_table}"
        return select

    def format_rule(self, table: str, cells: Parts, clauses: str) -> str:
        columns, values = ", ".join(cells), ", ".join(cells.values())
        return f"INSERT INTO {self.target.name}.{table} ({columns})\nSELECT {values}\n{clauses};"

    def read_field(self, select: Select, field: str, is_required: bool, is_stored_only: bool) -> Parts:
        source, target = self.source.layout, self.target.layout
        if field not in source.fields:
            return {target.fields[field].columns["value"]: quote_literal(self.source.full_name)}
        return convert_field(field, source, target, select.join_field(field, is_required), is_stored_only)

    def fill_field(
        self, select: Select, field: str, is_required: bool, is_stored_only: bool, rules: list[str]
    ) -> Parts:
        """Returns field's cells in the target's item or detail row. Appends the rule for its lookup table to rules."""
        source, target = self.source.layout, self.target.layout
        source_storage, storage = source.fields.get(field), target.fields[field]
        if not storage.lookup_table:
            return self.read_field(select, field, is_required, is_stored_only)
        if source_storage and source_storage.lookup_table:
            label = source_storage.lookup_table
            key = f"MAKE_KEY('{label}', {select.join_detail(field, is_required)}.{source_storage.lookup_reference})"
            parts = {part: f"x.{column}" for part, column in source_storage.columns.items()}
            cells = {"id": f"MAKE_KEY('{label}', x.id)"} | convert_field(field, source, target, parts, is_stored_only)
            clauses = f"FROM {'ONLY ' * is_stored_only}{self.source.name}.{label} x"
        else:
            lookup_select = self.create_select(is_stored_only, field)
            cells = self.read_field(lookup_select, field, True, is_stored_only)
            if field in PERSON_FIELDS:
                alias = select.join_detail(field, is_required)
                argument = select.item_id if alias == select.item_alias else f"{alias}.id"
            else:
                [argument] = self.read_field(select, field, is_required, is_stored_only).values()
            key = f"MAKE_KEY('{field}', {argument})"
            cells, clauses = {"id": key} | cells, lookup_select.format_clauses()
        rules.append(self.format_rule(storage.lookup_table, cells, clauses))
        return {storage.lookup_reference: key}

    def create_rules(self, is_stored_only: bool) -> list[str]:
        source, target = self.source.layout, self.target.layout
        rules: list[str] = []
        item_select = self.create_select(is_stored_only)
        item_cells = {"id": f"MAKE_KEY('item', {item_select.item_id})"} if target.has_primary_key else {}
        for field in self.fields:
            storage = target.fields[field]
            if field not in source.fields and not is_stored_only:
                continue
            if not storage.detail_table:
                is_required = field == "creator" and self.requires_creator
                item_cells |= self.fill_field(item_select, field, is_required, is_stored_only, rules)
                continue
            select = self.create_select(is_stored_only, field)
            cells = {target.item_reference: f"MAKE_KEY('item', {select.item_id})"}
            cells |= dict([storage.discriminator] if storage.discriminator else [])
            cells |= self.fill_field(select, field, True, is_stored_only, rules)
            rules.append(self.format_rule(storage.detail_table, cells, select.format_clauses()))
        if source.has_hierarchy and target.has_hierarchy:
            cells = {column: f"MAKE_KEY('item', a.{column})" for column in (target.item_reference, "ancestor_id")}
            clauses = f"FROM {'ONLY ' * is_stored_only}{self.source.name}.{source.item_table}_ancestor a"
            rules.append(self.format_rule(f"{target.item_table}_ancestor", cells, clauses))
        item_rule = self.format_rule(target.item_table, item_cells, item_select.format_clauses())
        return list(dict.fromkeys([item_rule, *rules]))

    def format_sql(self, revision: int = 0) -> str:
        """Revisions differ in their comment, the order of the rules and a key's label, and give the same answers."""
        rules = self.create_rules(False) if self.relays_rows else []
        rules += [rule for rule in self.create_rules(True) if rule.replace("FROM ONLY ", "FROM ") not in rules]
        if revision:
            Random(revision).shuffle(rules)
            rules = [rule.replace("MAKE_KEY('item',", f"MAKE_KEY('item_{revision}',") for rule in rules]
        return (
            f"-- {self.source.full_name} to {self.target.full_name}, revision {revision}\n" + "\n\n".join(rules) + "\n"
        )
