"""Draws the researchers' queries: saved search forms with parameters, and ad hoc SQL."""

from random import Random
from typing import Iterator

import population
from conversions import convert_date, quote_literal
from layouts import Layout, choose_weighted
from selects import Select, Style

KIND_WEIGHTS = {
    "by_person": 50,
    "by_authority": 10,
    "page": 10,
    "name_search": 7,
    "word_search": 6,
    "date_range": 6,
    "count": 6,
    "correspondence": 3,
    "by_place": 1,
    "biography_join": 1,
}
NEW_TEXT_SHARE = 1 / 3


class QueryWriter:
    """Writes one query. `form` decides its structure, and `values` its parameters."""

    def __init__(self, seed: int, peer_count: int, layout: Layout, form: Random, values: Random):
        self.seed, self.peer_count, self.layout, self.form, self.values = seed, peer_count, layout, form, values
        self.select = Select(layout, Style(form.choice((1, 1, 4)), form.random() < 0.3))
        self.params: list[str | int] = []
        self.person = self.draw_person()
        if layout.kind:
            self.select.filter_code(
                layout.kind, self.select.root, ["letter"] if form.random() < 0.85 else ["letter", "postcard"]
            )

    def draw_person(self) -> population.Person:
        return population.get_person(self.seed, population.draw_person_index(self.values, self.peer_count))

    def add_condition(self, condition: str, *params: str | int) -> None:
        self.select.conditions.append(condition)
        self.params += params

    def filter_person(self, role: str, person: population.Person) -> None:
        values = population.format_name(self.layout.name_format, person.surname, person.forename)
        for column, value in zip(self.select.get_party(role, True).names, values):
            self.add_condition(f"{column} = ?", value)

    def filter_years(self, first: int, last: int) -> None:
        columns, date_format = self.select.get_field("date", True), self.layout.date_format
        if date_format == "year":
            self.add_condition(f"{columns[0]} BETWEEN ? AND ?", first, last)
        elif date_format in ("date", "pair"):
            self.add_condition(f"{columns[0]} BETWEEN ? AND ?", f"{first}-01-01", f"{last}-12-31")
        elif date_format == "dotted":
            self.add_condition(f"{columns[0]} LIKE ?", f"%.{first}")
        else:
            self.add_condition(f"OVERLAPS({columns[0]}, ?)", f"{first}/{last}")

    def get_holder(self) -> str:
        if "holder" in self.layout.fields and self.form.random() < 0.9:
            return self.select.get_field("holder", self.form.random() < 0.3)[0]
        return f"RECORD_PEER({self.select.root})"

    def render_count(self) -> str:
        select, layout = self.select, self.layout
        self.filter_person("sender", self.person)
        count = f"COUNT({select.root}.*)"
        grouping = self.form.choice(("none", "holder", "year"))
        if grouping == "none":
            return select.render_sql([count])
        group = (
            self.get_holder()
            if grouping == "holder"
            else convert_date(select.get_field("date"), layout.date_format, "year")[0]
        )
        return select.render_sql([group, count]) + " GROUP BY 1 ORDER BY " + ("1" if grouping == "year" else "2 DESC")

    def render_sql(self, kind: str) -> str:
        select, layout, form, values, person = self.select, self.layout, self.form, self.values, self.person
        if kind == "count":
            return self.render_count()
        extra_outputs: list[str] = []
        is_paged = kind in ("page", "name_search", "word_search", "by_place")
        year = person.born + values.randint(20, 60)
        if kind == "by_authority":
            while not person.authority:
                person = self.draw_person()
            self.add_condition(
                f"{select.get_party('sender', True).authority} = ?", f"{layout.authority_prefix}{person.authority}"
            )
        elif kind == "name_search":
            extra_outputs = select.get_party("sender", True).names
            has_forename = layout.name_format != "split" and values.random() < 0.7
            self.add_condition(
                f"MATCH({extra_outputs[0]}, ?)",
                (f"{person.forename.split()[0]} " * has_forename + person.surname).lower(),
            )
        elif kind == "word_search":
            field = "summary" if "summary" in layout.fields and form.random() < 0.3 else "title"
            word = population.draw_value(values, population.WORDS).lower()
            self.add_condition(
                f"MATCH({select.get_field(field, True)[0]}, ?)",
                values.choice((word, word + "*", f"{word} {person.surname.lower()}")),
            )
        elif kind == "by_place":
            self.add_condition(
                f"{select.get_field('place', True)[0]} = ?", population.draw_value(values, population.PLACES)
            )
            self.filter_years(year, year + 5)
        elif kind == "date_range" and form.random() < 0.4:
            is_paged = True
            self.filter_years(year, year + values.choice((0, 0, 1, 4)))
        else:
            self.filter_person("addressee" if kind == "by_person" and form.random() < 0.1 else "sender", person)
            if kind == "date_range":
                self.filter_years(year, year + values.choice((0, 4, 9)))
            elif kind == "correspondence":
                extra_outputs = select.get_party("addressee", True).names
                if form.random() < 0.4:
                    self.filter_person("addressee", self.draw_person())
            elif kind == "biography_join":  # Joins across peers on the authority number.
                condition = f"@.{layout.names['authority']} = {select.get_party('addressee', True).authority}"
                alias = select.join_table("biography", layout.names["person"], condition, True)
                extra_outputs = [f"{alias}.{layout.names[concept]}" for concept in ("authority", "born")]

        outputs = select.get_field("date") if is_paged or form.random() < 0.9 else []
        outputs += [
            f"{select.root}.{layout.names['shelfmark']}",
            *select.get_field("title"),
            self.get_holder(),
            *extra_outputs,
        ]
        if form.random() < 0.3:
            outputs += select.get_party("addressee").names
        for field, rate in (("place", 0.25), ("summary", 0.1), ("language", 0.07), ("extent", 0.07)):
            if field in layout.fields and form.random() < rate:
                outputs += select.get_field(field)
        if form.random() < 0.1:
            outputs.append(f"RECORD_URL({select.root})")
        sql = select.render_sql(list(dict.fromkeys(outputs)))
        if is_paged:
            page_size = form.choice((20, 25, 50, 100))
            self.params.append(page_size * population.draw_rank(values, 10, 0.3))
            return f"{sql} ORDER BY 1 LIMIT {page_size} OFFSET ?"
        return sql + form.choices(("", " ORDER BY 1", " ORDER BY 1 LIMIT 1000"), (45, 40, 15))[0]


def is_supported(layout: Layout, kind: str) -> bool:
    has_authority = layout.authority_prefix is not None
    return {
        "by_authority": has_authority,
        "by_place": "place" in layout.fields,
        "biography_join": has_authority and layout.has_birth_year,
    }.get(kind, True)


def inline_params(sql: str, params: list[str | int]) -> str:
    return "".join(part + literal for part, literal in zip(sql.split("?"), [*map(quote_literal, params), ""]))


def draw_queries(seed: int, layouts: list[Layout], query_count: int) -> Iterator[dict[str, object]]:
    """Yields ad hoc SQL whenever the share of first occurrences of (peer, sql) is below NEW_TEXT_SHARE."""
    random = Random(f"{seed}/queries")
    askers = sorted(layouts, key=lambda layout: random.random() * (0.25 if layout.is_portal else 1))
    texts: set[tuple[str, str]] = set()
    for index in range(query_count):
        layout = askers[population.draw_rank(random, len(askers), 2)]
        kind = choose_weighted(random, KIND_WEIGHTS)
        kind = kind if is_supported(layout, kind) else "by_person"
        is_ad_hoc = random.random() < (0.5 if len(texts) < NEW_TEXT_SHARE * index else 0.1)
        form = random if is_ad_hoc else Random(f"{seed}/form/{layout.peer}/{kind}/{random.randrange(2)}")
        writer = QueryWriter(seed, len(layouts), layout, form, random)
        sql, params = writer.render_sql(kind), writer.params
        if is_ad_hoc and random.random() < 0.7:
            sql, params = inline_params(sql, params), []
        texts.add((layout.peer, sql))
        yield {"peer": layout.peer, "kind": kind, "sql": sql, "params": params}
