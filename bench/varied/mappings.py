"""Writes the rules of one mapping, in the style of the target's administrator."""

from dataclasses import dataclass
from random import Random

from conversions import convert_authority, convert_code, convert_date, convert_name, quote_literal
from layouts import Layout
from selects import Party, Select, Style

MAIN_ROLES = ("sender", "addressee")
OMISSION_RATES = {
    "title": 0.01,
    "date": 0.02,
    "holder": 0.03,
    "place": 0.15,
    "language": 0.3,
    "summary": 0.25,
    "extent": 0.35,
    "subject": 0.3,
}


@dataclass(frozen=True)
class Rule:
    header: str
    body: str


class MappingWriter:
    def __init__(self, seed: int, source: Layout, target: Layout):
        self.source, self.target = source, target
        author = Random(f"{seed}/author/{target.peer}")
        self.style = Style(author.choice((1, 1, 4)), author.random() < 0.5, author.choice(("\n", "\n  ")))
        self.label = author.choice(("item", "letter", "rec", target.item_table))
        self.uses_union = author.random() < 0.35
        self.uses_role_case = author.random() < 0.55
        self.uses_value_keys = author.random() < 0.5
        self.repeats_filters = author.random() < 0.5
        self.declares_keys = author.random() < 0.2 or {source.key_style, target.key_style} != {"surrogate"}

        random = Random(f"{seed}/mapping/{source.peer}/{target.peer}")
        self.relays = source.is_portal or random.random() > 0.07
        omission_factor = 0.3 if source.is_portal else 1
        self.fields = [field for field in target.fields if random.random() > OMISSION_RATES[field] * omission_factor]
        self.roles = list(MAIN_ROLES if random.random() > 0.04 * omission_factor else MAIN_ROLES[:1])
        if source.role and target.role and random.random() < 0.6:
            self.roles.append("mentioned")
        self.copies_authority = (
            None not in (source.authority_prefix, target.authority_prefix) and random.random() < 0.93
        )
        self.kinds = (
            random.choices([None, ["letter"], ["letter", "postcard"]], [70, 18, 12])[0] if target.kind else ["letter"]
        )
        self.requires_sender = random.random() < 0.15
        has_comparable_date = (
            source.date_format in ("date", "pair", "year") and source.fields["date"].storage == "inline"
        )
        self.cutoff_year = random.choice((1900, 1925, 1945)) if has_comparable_date and random.random() < 0.1 else None
        self.only = False

    def start_select(self, table: str | None = None, filtered: bool = True) -> Select:
        source = self.source
        select = Select(source, self.style, table, source.peer + ".", self.only)
        if self.target.key_style == "natural" and filtered:
            select.join_item()
        if not filtered:
            return select
        if source.has_public_flag:
            select.conditions.append(f"{select.join_item()}.{source.names['public']} = 1")
        if select.item or self.repeats_filters:
            if source.kind and self.kinds:
                select.filter_code(source.kind, select.join_item(), self.kinds)
            if self.cutoff_year:
                limit = self.cutoff_year if source.date_format == "year" else f"'{self.cutoff_year}-01-01'"
                select.conditions.append(f"{select.get_field('date')[0]} < {limit}")
        return select

    def build_rule(self, table: str, select: Select, values: dict[str, str]) -> Rule:
        return Rule(
            f"INSERT INTO {self.target.peer}.{table} ({', '.join(values)})", select.render_sql(list(values.values()))
        )

    def get_item_key(self, select: Select) -> str:
        if self.target.key_style == "natural":
            return f"{select.join_item()}.{self.source.names['shelfmark']}"
        return f"MAKE_KEY('{self.label}', {select.get_item_identity()})"

    def is_available(self, field: str) -> bool:
        if field == "holder" and field not in self.source.fields:
            return self.only
        if field == "date" and self.source.date_format == "year" and self.target.date_format != "year":
            return self.only and self.target.date_format in ("period", "iso_text", "pair")
        if (
            field == "date"
            and self.source.date_format == "dotted"
            and self.target.date_format not in ("dotted", "year")
        ):
            return self.only  # The cycle check refuses many finite cycles through this conversion.
        return field in self.source.fields

    def convert_field(self, select: Select, field: str, required: bool) -> list[str]:
        source, target = self.source, self.target
        if field not in source.fields:
            return [quote_literal(source.institution)]
        values = select.get_field(field, required)
        if field == "date":
            return convert_date(values, source.date_format, target.date_format)
        if field == "language" and source.languages != target.languages:
            return [convert_code(values[0], source.languages, target.languages)]
        return [f"TRIM({values[0]})"] if field == "title" and not self.relays else values

    def convert_party(self, party: Party, role: str) -> dict[str, str]:
        source, target = self.source, self.target
        names = convert_name(party.names, source.name_format, target.name_format, not self.relays)
        values = dict(zip(target.get_name_columns(role), names))
        if self.copies_authority:
            assert party.authority and source.authority_prefix is not None and target.authority_prefix is not None
            values[target.get_authority_column(role)] = convert_authority(
                party.authority, source.authority_prefix, target.authority_prefix
            )
        return values

    def get_lookup_identity(self, select: Select, field: str, required: bool) -> str:
        """Returns the argument of MAKE_KEY for a row of the target's lookup table."""
        source_field = self.source.fields.get(field)
        if source_field and source_field.foreign_key:
            return select.get_lookup_reference(field, required)
        return (
            select.get_field(field, required)[0]
            if source_field and self.uses_value_keys
            else select.get_item_identity()
        )

    def build_item_rule(self, fields: list[str]) -> Rule:
        source, target = self.source, self.target
        select = self.start_select()
        values = {"id": self.get_item_key(select)} if target.key_style == "surrogate" else {}
        values[target.names["shelfmark"]] = f"{select.root}.{source.names['shelfmark']}"
        if target.kind and source.kind and self.kinds != ["letter"]:
            expression, codes = select.get_code(source.kind, select.root)
            is_copy = codes == target.kind.values and not target.kind.table
            values[target.kind.column] = expression if is_copy else convert_code(expression, codes, target.kind.values)
        elif target.kind:
            values[target.kind.column] = quote_literal(target.kind.values["letter"])
        for role in [] if target.role else self.roles:
            party = select.get_party(role, role == "sender" and self.requires_sender, target.has_person_table)
            values |= (
                {target.names[role] + "_id": party.key} if target.has_person_table else self.convert_party(party, role)
            )
        for name in fields:
            field = target.fields[name]
            if field.storage == "inline":
                values |= zip(field.columns, self.convert_field(select, name, False))
            elif field.foreign_key:
                label = name if field.storage == "lookup" else "collection"
                values[field.foreign_key] = f"MAKE_KEY('{label}', {self.get_lookup_identity(select, name, False)})"
        return self.build_rule(target.item_table, select, values)

    def build_field_rules(self, name: str) -> list[Rule]:
        target, field, source_field = self.target, self.target.fields[name], self.source.fields.get(name)
        if field.storage == "inline":
            return []
        if not field.foreign_key:
            select = self.start_select()
            values = {target.item_reference: self.get_item_key(select)}
            if field.storage == "attribute":
                column, code = target.get_role_cell(name)
                values[column] = quote_literal(code)
            return [
                self.build_rule(
                    field.table, select, values | dict(zip(field.columns, self.convert_field(select, name, True)))
                )
            ]
        if source_field and source_field.foreign_key:
            select = self.start_select(source_field.table, filtered=False)
            identity, label = f"{select.root}.id", f"{select.root}.{source_field.columns[0]}"
        else:
            select = self.start_select()
            identity, label = self.get_lookup_identity(select, name, True), self.convert_field(select, name, True)[0]
        key = f"MAKE_KEY('{name}', {identity})"
        rules = [self.build_rule(field.table, select, {"id": key, field.columns[0]: label})]
        if field.storage == "collection":
            rules.append(
                self.build_rule(
                    target.names["collection"],
                    select,
                    {"id": f"MAKE_KEY('collection', {identity})", field.table + "_id": key},
                )
            )
        return rules

    def select_parties(self, key_only: bool) -> list[tuple[Select, Party, str | None]]:
        """Returns the SELECTs over the source's parties, each with an expression for the target's role code."""
        source, target = self.source, self.target
        if source.role and self.uses_role_case:
            select = self.start_select(source.party_table)
            select.filter_code(source.role, select.root, self.roles)
            expression, codes = select.get_code(source.role, select.root)
            source_codes = {role: codes[role] for role in self.roles}
            code = convert_code(expression, source_codes, target.role.values) if target.role else None
            return [(select, select.resolve_party_row(select.root, "sender", True, key_only), code)]
        results = []
        for role in self.roles:
            select = self.start_select()
            party = select.get_party(role, True, key_only)
            if source.party_style == "inline":
                select.conditions.append(f"{party.names[0]} IS NOT NULL")
            results.append((select, party, quote_literal(target.role.values[role]) if target.role else None))
        return results

    def build_party_rules(self) -> list[Rule]:
        source, target = self.source, self.target
        rules = []
        if target.has_person_table and source.has_person_table:
            select = self.start_select(source.names["person"], filtered=False)
            party = select.describe_party(select.root, "sender", f"MAKE_KEY('person', {select.root}.id)")
            values = {"id": party.key} | self.convert_party(party, "sender")
            if source.has_birth_year and target.has_birth_year:
                values[target.names["born"]] = f"{select.root}.{source.names['born']}"
            rules.append(self.build_rule(target.names["person"], select, values))
        elif target.has_person_table:
            rules += [
                self.build_rule(target.names["person"], select, {"id": party.key} | self.convert_party(party, "sender"))
                for select, party, _ in self.select_parties(False)
            ]
        for select, party, code in self.select_parties(target.has_person_table) if target.role else []:
            assert target.role and code
            values = {target.item_reference: self.get_item_key(select), target.role.column: code}
            values |= (
                {target.names["person"] + "_id": party.key}
                if target.has_person_table
                else self.convert_party(party, "sender")
            )
            rules.append(self.build_rule(target.party_table, select, values))
        return rules

    def build_rules(self, only: bool) -> list[Rule]:
        self.only = only
        fields = [field for field in self.fields if self.is_available(field)]
        return [
            self.build_item_rule(fields),
            *self.build_party_rules(),
            *(rule for field in fields for rule in self.build_field_rules(field)),
        ]

    def render_sql(self, revised: bool = False) -> str:
        """Returns the mapping. The revised text has the same rules in reverse order, with UNION toggled."""
        rules = self.build_rules(only=not self.relays)
        if self.relays:
            # Adds the ONLY rules that write more than their relaying equivalents, such as the holder.
            rules += [
                rule
                for rule in self.build_rules(only=True)
                if Rule(rule.header, rule.body.replace("FROM ONLY ", "FROM ")) not in rules
            ]
        statements: list[list[str]] = []
        for rule in reversed(rules) if revised else rules:
            if self.uses_union != revised and statements and statements[-1][0] == rule.header:
                statements[-1] += ["UNION", rule.body]
            else:
                statements.append([rule.header, rule.body])
        comment = f"-- {self.source.institution} to {self.target.institution}{', revised' if revised else ''}\n"
        settings = "SET KEYS BY ROW;\n" if self.declares_keys else ""
        return comment + settings + "".join("\n" + "\n".join(statement) + ";\n" for statement in statements)
