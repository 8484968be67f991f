"""Researchers' queries: the search forms of each member's site, and SQL that a researcher writes once."""

from collections.abc import Iterator
from random import Random

from population import Person, Population, Zipf
from records import draw_dating, encode_value, format_shelfmark
from selects import Select, quote_literal
from topology import Member

AD_HOC_SHARE = 0.1
FOLLOW_UP_SHARE = 0.6
OPEN_SESSION_COUNT = 3000
KIND_WEIGHTS = {
    "person_page": 22,
    "person_letters": 12,
    "word_search": 20,
    "person_period": 8,
    "town_period": 5,
    "subject_page": 3,
    "shelfmark": 6,
    "person_index": 6,
    "correspondence": 5,
    "count_by_year": 4,
    "count_by_archive": 4,
    "count_correspondents": 2,
    "fonds_contents": 2,
    "biography_join": 1,
}


def list_supported_kinds(member: Member) -> list[str]:
    fields = member.layout.fields
    requirements = {
        "town_period": "town" in fields,
        "subject_page": "subject" in fields,
        "fonds_contents": member.layout.has_hierarchy,
        "biography_join": {"authority", "born"} <= fields["creator"].columns.keys(),
    }
    return [kind for kind in KIND_WEIGHTS if requirements.get(kind, True)]


class QueryBuilder:
    """Builds one query. form_random decides its SQL text, and random its parameters."""

    def __init__(self, random: Random, form_random: Random, population: Population, member: Member) -> None:
        self.random, self.form_random, self.population, self.member = random, form_random, population, member
        self.layout = member.layout
        self.select = Select(member.layout, item_alias=form_random.choice(["i", "r", "doc", member.layout.item_table]))
        self.parameters: list[str | int] = []
        # Research concentrates on famous persons more than holdings do.
        self.person = population.draw_person(random, member.region, draw_count=3)
        if self.layout.has_public_flag:
            self.select.conditions.append(f"{self.select.item_alias}.is_public = 1")

    def add_condition(self, condition: str, *parameters: str | int) -> None:
        self.select.conditions.append(condition)
        self.parameters += parameters

    def join_value(self, field: str) -> str:
        return self.select.join_field(field, True)["value"]

    def filter_person(self, field: str, person: Person, is_typed: bool = False) -> None:
        """Filters by typed words, or by the id or heading behind a link."""
        columns, cells = self.select.join_field(field, True), encode_value(self.layout, field, person)
        method = "words" if is_typed else self.random.choice(["words", "words", "authority", "authority", "heading"])
        if method == "authority" and "authority" in columns and cells["authority"]:
            self.add_condition(f"{columns['authority']} = ?", cells["authority"])
        elif method == "heading":
            for part in [part for part in ("name", "family", "given") if part in columns]:
                self.add_condition(f"{columns[part]} = ?", str(cells[part]))
        else:
            given_name = self.random.choice(["", person.given_name.split()[0]])
            surname = person.family_name.lower() if self.random.random() < 0.9 else person.family_name[:-1] + "*"
            if "name" in columns:
                self.add_condition(f"MATCH({columns['name']}, ?)", f"{given_name} {surname}".strip())
            else:
                self.add_condition(f"MATCH({columns['family']}, ?)", surname)
                if given_name:
                    self.add_condition(f"MATCH({columns['given']}, ?)", given_name)

    def filter_period(self) -> None:
        columns, style = self.select.join_field("date", True), self.layout.date_style
        year_count = self.random.choice([1, 1, 5, 10, 10, 25])
        first_year = draw_dating(self.random, self.person).year // year_count * year_count
        last_year = first_year + year_count - 1
        days = (f"{first_year}-01-01", f"{last_year}-12-31")
        if style == "pair":
            self.add_condition(f"{columns['end']} >= ? AND {columns['start']} <= ?", *days)
        elif style in ("date", "year"):
            self.add_condition(
                f"{columns['value']} BETWEEN ? AND ?", *(days if style == "date" else (first_year, last_year))
            )
        else:
            self.add_condition(f"OVERLAPS({columns['value']}, ?)", f"{first_year}/{last_year}")

    def filter_letters(self) -> None:
        if "kind" in self.layout.fields:
            self.add_condition(f"{self.join_value('kind')} = ?", self.layout.codes["kind"]["letter"])

    def draw_word(self) -> str:
        return self.population.words[self.member.region].draw_value(self.random)

    def filter_words(self) -> list[str]:
        """Returns the searched columns."""
        columns = [self.join_value("title")]
        if "note" in self.layout.fields and self.form_random.random() < 0.6:
            columns.append(self.select.join_field("note", False)["value"])
        word, surname = self.draw_word(), self.person.family_name
        patterns = [word, surname, f"{word} {self.draw_word()}", f"{surname} {word}", f"{word[:6]}*"]
        patterns += [f'"{self.person.given_name} {surname}"', f"{surname}~"]
        [pattern] = self.random.choices(patterns, [34, 27, 14, 8, 7, 8, 2])
        self.add_condition(f"SEARCH(({', '.join(columns)}), ?)", pattern)
        return columns

    def format_sql(self, outputs: list[str], suffix: str = "") -> str:
        return f"SELECT {', '.join(dict.fromkeys(outputs))} {self.select.format_clauses()}{suffix}".replace("\n", " ")

    def format_list(
        self, fields: str = "", order: str = "", columns: tuple[str, ...] = (), is_paged: bool = True
    ) -> str:
        """Selects columns, fields and the form's further fields. The default order is by date or title."""
        alias, form_random = self.select.item_alias, self.form_random
        extra_fields = form_random.sample(["shelfmark", "shelfmark", "creator", "addressee", "town", "kind"], 2)
        outputs = list(columns)
        for field in ["title", "date", *fields.split(), *extra_fields]:
            if field in self.layout.fields:
                parts = self.select.join_field(field, False)
                outputs += [column for part, column in parts.items() if part not in ("authority", "born")]
        if "holder" in fields and "holder" not in self.layout.fields:
            outputs.append(f"RECORD_PEER({alias})")
        elif form_random.random() < 0.5:
            outputs.append(f"{form_random.choice(['RECORD_ID', 'RECORD_URL', 'RECORD_PEER'])}({alias})")
        if not is_paged:
            return self.format_sql(outputs)
        order = order or outputs[form_random.choice([0, 1, 1, 1])]
        page_size, page_index = form_random.choice([10, 20, 25, 50, 100]), int(self.random.expovariate(1.8))
        offset = f" OFFSET {page_index * page_size}" if page_index else ""
        return self.format_sql(outputs, f" ORDER BY {order} LIMIT {page_size}{offset}")

    def format_count(self, groups: list[str], suffix: str) -> str:
        count = f"COUNT({self.select.item_alias}.*) AS item_count"
        return self.format_sql([*groups, count], f" GROUP BY {', '.join(groups)}{suffix}")

    def build_sql(self, kind: str) -> str:
        select, person = self.select, self.person
        if kind in ("word_search", "count_by_archive"):
            columns = tuple(self.filter_words())
            if kind == "word_search":
                return self.format_list(order="RELEVANCE" if self.form_random.random() < 0.6 else "", columns=columns)
            return self.format_count([f"RECORD_PEER({select.item_alias})"], " ORDER BY item_count DESC LIMIT 20")
        if kind == "town_period":
            self.add_condition(f"{self.join_value('town')} = ?", person.town)
            self.filter_period()
            return self.format_list("creator")
        if kind == "subject_page":
            self.add_condition(f"{self.join_value('subject')} = ?", self.draw_word())
            return self.format_list()
        if kind == "shelfmark":
            item_id = 1 + self.random.randrange(self.member.item_count)
            self.add_condition(f"{self.join_value('shelfmark')} = ?", format_shelfmark(self.member, item_id))
            return self.format_list("note creator holder", is_paged=False)
        if kind == "fonds_contents":
            select.first_table = f"{self.layout.item_table} f, {select.first_table}"
            title = self.layout.fields["title"].columns["value"]
            self.add_condition(f"WITHIN({select.item_alias}, f) AND MATCH(f.{title}, ?)", person.family_name)
            return self.format_list("shelfmark")
        field = "addressee" if kind == "person_page" and self.random.random() < 0.25 else "creator"
        self.filter_person(field, person, is_typed=kind == "person_index")
        if kind == "person_index":
            return self.format_sql(list(select.join_field(field, True).values()), " ORDER BY 1 LIMIT 50")
        if kind == "person_letters":
            self.filter_letters()
            return self.format_list("holder", is_paged=False)
        if kind == "correspondence":
            self.filter_person("addressee", self.population.draw_correspondent(self.random, person, circle_size=5))
            return self.format_list("holder", is_paged=False)
        if kind == "count_by_year":
            date, style = next(iter(select.join_field("date", True).values())), self.layout.date_style
            year = date if style == "year" else f"YEAR(CAST({date} AS PERIOD))" if style == "text" else f"YEAR({date})"
            return self.format_count([year], " ORDER BY 1")
        if kind == "count_correspondents":
            parts = select.join_field("addressee", True)
            names = [column for part, column in parts.items() if part not in ("authority", "born")]
            return self.format_count(names, " ORDER BY item_count DESC LIMIT 20")
        if kind == "biography_join":
            # The addressee's year of birth can come from another member than the letter.
            authority = select.join_field("addressee", True)["authority"]
            select.add_join(str(self.layout.fields["addressee"].lookup_table), "b", f"b.authority = {authority}", True)
            return self.format_list("addressee", columns=("b.birth_year",))
        if kind == "person_period":
            self.filter_period()
        return self.format_list()


def generate_queries(
    random: Random, population: Population, askers: list[Member], query_count: int
) -> Iterator[dict[str, object]]:
    """Yields the lines of queries.jsonl. Large members tend to be the busiest askers."""
    ranking = Zipf(sorted(askers, key=lambda member: -member.item_count * random.lognormvariate(0, 0.5)), 2)
    form_seeds = {member: random.getrandbits(32) for member in askers}
    # The queries of a session concern one person. A kind that it asks twice repeats, as with a browser's back button.
    sessions: list[tuple[Member, int]] = []
    for _ in range(query_count):
        if sessions and random.random() < FOLLOW_UP_SHARE:
            member, session_seed = random.choice(sessions[-OPEN_SESSION_COUNT:])
        else:
            member, session_seed = ranking.draw_value(random), random.getrandbits(64)
            sessions.append((member, session_seed))
        kinds = list_supported_kinds(member)
        [kind] = random.choices(kinds, [KIND_WEIGHTS[kind] for kind in kinds])
        is_ad_hoc = random.random() < AD_HOC_SHARE
        form_random = random if is_ad_hoc else Random(f"{form_seeds[member]} {kind}")
        builder = QueryBuilder(Random(session_seed), form_random, population, member)
        if is_ad_hoc and kind.startswith(("word", "count")) and random.random() < 0.5:
            random.choice([builder.filter_period, builder.filter_letters])()
        sql = builder.build_sql(kind)
        if is_ad_hoc:
            yield {
                "peer": member.name,
                "kind": "ad_hoc",
                "sql": sql.replace("?", "{}").format(*map(quote_literal, builder.parameters)),
            }
        else:
            yield {"peer": member.name, "kind": kind, "sql": sql, "params": builder.parameters}
