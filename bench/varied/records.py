"""Draws one peer's catalog records, with dirty values, before they are distributed over tables."""

import unicodedata
from dataclasses import dataclass
from random import Random

import population
import vocabulary
from layouts import Layout

Value = str | int | None
NAME_PLACEHOLDER = "N.N."


@dataclass(frozen=True)
class PersonEntry:
    names: tuple[Value, ...]
    authority: str | None
    born: int


@dataclass(frozen=True)
class Record:
    shelfmark: str
    kind: str
    collection: int
    parties: list[tuple[str, PersonEntry]]
    fields: dict[str, list[tuple[Value, ...]]]  # Field -> rows of column values.


class RecordSource:
    def __init__(self, seed: int, layout: Layout, peer_count: int, region: int):
        self.seed, self.layout, self.peer_count, self.region = seed, layout, peer_count, region
        self.random = random = Random(f"{seed}/records/{layout.peer}")
        self.dirty_rate = random.uniform(0.01, 0.06)
        self.authority_rate = random.uniform(0.6, 1)
        self.letter_share = random.uniform(0.45, 0.9) if layout.kind else 1
        self.shelfmark_format = random.choice(
            ("NL {}/{}", "Best. {} Nr. {}", "MS {}.{}", "A{}-{:05d}", "Autogr. {}, {}")
        )
        self.entries: dict[int, PersonEntry] = {}
        self.correspondents: dict[int, list[int]] = {}
        # Each collection contains the papers of one person.
        self.creators = [self.draw_person_index() for _ in range(random.randint(15, 80))]

    def draw_person_index(self) -> int:
        index = population.draw_person_index(self.random, self.peer_count)
        if self.random.random() < 0.4:  # A person of regional importance.
            return 1000 + (self.region * 6151 + population.draw_rank(self.random, 4000, 10)) % (250 * self.peer_count)
        return index

    def draw_entry(self, index: int) -> PersonEntry:
        random, layout, person = self.random, self.layout, population.get_person(self.seed, index)
        if index not in self.entries:
            has_authority = (
                layout.authority_prefix is not None and person.authority and random.random() < self.authority_rate
            )
            names = population.format_name(layout.name_format, person.surname, person.forename)
            self.entries[index] = PersonEntry(
                tuple(names), f"{layout.authority_prefix}{person.authority}" if has_authority else None, person.born
            )
        if random.random() > self.dirty_rate:
            return self.entries[index]
        surname, forename = random.choice(
            (
                (person.surname, person.forename[0] + "."),
                (person.surname.upper(), person.forename),
                (person.surname, person.forename + " "),
                (person.surname, person.forename + " [?]"),
                (person.surname, person.forename + ", Dr."),
                (unicodedata.normalize("NFD", person.surname), person.forename),
                (person.surname.replace("ü", "ue").replace("ö", "oe").replace("ß", "ss"), person.forename),
                (NAME_PLACEHOLDER, None),
            )
        )
        if forename is None:
            return PersonEntry((surname, None) if layout.name_format == "split" else (surname,), None, person.born)
        return PersonEntry(tuple(population.format_name(layout.name_format, surname, forename)), None, person.born)

    def draw_date(self, year: int) -> tuple[Value, ...]:
        random, date_format = self.random, self.layout.date_format
        month, day, draw = 1 + int(random.random() * 12), 1 + int(random.random() * 28), random.random()
        iso_date = f"{year}-{month:02d}-{day:02d}"
        if draw < self.dirty_rate:
            value = random.choice((f"um {year}", "o.D.", f"{year}-00-00", f"Herbst {year}", f"[{year}?]", ""))
            return (value, None) if date_format == "pair" else (value,)
        is_partial = draw > 0.88
        if date_format == "pair":
            return (f"{year}-01-01", f"{year}-12-31") if is_partial else (iso_date, iso_date)
        if date_format == "year":
            return (year,)
        if date_format == "dotted":
            return (str(year) if is_partial else f"{day:02d}.{month:02d}.{year}",)
        if is_partial:
            return (None if date_format == "date" else random.choice((str(year), iso_date[:7], f"{year}/{year + 2}")),)
        return (iso_date,)

    def draw_record(self, number: int) -> Record:
        random, layout = self.random, self.layout
        collection = population.draw_rank(random, len(self.creators), 4)
        creator = self.creators[collection]
        # A collection has a Zipf-distributed set of recurring correspondents.
        if collection not in self.correspondents:
            self.correspondents[collection] = [self.draw_person_index() for _ in range(20 + 600 // (collection + 4))]
        correspondents = self.correspondents[collection]
        correspondent = correspondents[population.draw_rank(random, len(correspondents), 3)]
        indexes = (creator, correspondent) if random.random() < 0.25 else (correspondent, creator)
        sender, addressee = (population.get_person(self.seed, index) for index in indexes)
        kind = "letter" if random.random() < self.letter_share else random.choice(vocabulary.KINDS[1:])
        parties = [("sender", self.draw_entry(indexes[0]))] if random.random() < 0.97 else []
        topic = population.draw_value(random, population.WORDS)
        title = f"{topic}, {population.draw_value(random, population.WORDS)} ({sender.surname})"
        if kind in ("letter", "postcard") and random.random() < 0.93:
            parties.append(("addressee", self.draw_entry(indexes[1])))
            title = f"{sender.forename} {sender.surname} an {addressee.surname}" + (
                f": {topic}" if random.random() < 0.5 else ""
            )
        if layout.role and random.random() < 0.15:
            parties.append((random.choices(vocabulary.ROLES, (1, 1, 5))[0], self.draw_entry(self.draw_person_index())))

        fields: dict[str, list[tuple[Value, ...]]] = {"title": [(title,)]}
        if random.random() < 0.95:
            fields["date"] = [self.draw_date(sender.born + 18 + int(random.random() * 50))]
        is_deposit = random.random() < 0.03
        fields["holder"] = [(f"Depositum {population.PLACES[collection]}" if is_deposit else layout.institution,)]
        if random.random() < 0.75:
            fields["place"] = [(population.draw_value(random, population.PLACES),)]
        if "language" in layout.fields:
            fields["language"] = [(layout.languages[vocabulary.LANGUAGES[population.draw_rank(random, 4, 0.15)]],)]
        if "summary" in layout.fields and random.random() < 0.5:
            fields["summary"] = [
                (", ".join(population.draw_value(random, population.WORDS) for _ in range(random.randint(3, 12))),)
            ]
        fields["extent"] = [
            ("2 Bl." if random.random() < self.dirty_rate else 1 + population.draw_rank(random, 30, 1),)
        ]
        if "subject" in layout.fields and random.random() < 0.5:
            fields["subject"] = [
                (word,) for word in dict.fromkeys((topic, population.draw_value(random, population.WORDS)))
            ]
        return Record(self.shelfmark_format.format(collection + 1, number), kind, collection, parties, fields)
