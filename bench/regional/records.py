"""A member's items, and the cells in which its layout stores their values."""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from random import Random

from layouts import PRODUCTS, Layout
from population import Person, Population
from topology import Member
from vocabulary import KINDS

Cell = str | int | None


@dataclass(frozen=True)
class Dating:
    year: int
    month: int | None
    day: int | None
    is_estimate: bool


FieldValue = str | Person | Dating


@dataclass(frozen=True)
class Item:
    parent_id: int | None
    values: dict[str, list[FieldValue]]


def format_shelfmark(member: Member, item_id: int) -> str:
    """Shelfmarks are unique within a member, and repeat between members with the same product."""
    return f"{member.layout.product[:3].title()} {item_id // 40 + 1}/{item_id % 40 + 1}"


def draw_dating(random: Random, person: Person) -> Dating:
    year, precision = person.birth_year + 18 + int(random.triangular(0, 55)), random.random()
    month = random.randrange(1, 13) if precision < 0.72 else None
    return Dating(year, month, random.randrange(1, 29) if precision < 0.65 else None, precision > 0.92)


def respell_name(person: Person) -> Person:
    """Returns an uncontrolled heading for person: initials, no umlauts and no authority id."""
    family_name = person.family_name.replace("ö", "oe").replace("ü", "ue").replace("ä", "ae")
    return replace(person, family_name=family_name, given_name=f"{person.given_name[0]}.", authority_id=None)


def generate_items(random: Random, population: Population, member: Member) -> Iterator[Item]:
    """Yields the items with the ids 1, 2 and so on. Each collection holds the papers of one person."""
    region, layout = member.region, member.layout
    words, kind_names = population.words[region], dict(zip(KINDS, region.kind_names.split()))
    from_word, to_word = region.prepositions.split()
    note_share, subject_share = random.uniform(0.2, 0.9), random.uniform(0.1, 0.9)
    item_id = 0
    while item_id < member.item_count:
        owner = population.draw_person(random, region)
        collection = f"{kind_names['fonds']} {owner.given_name} {owner.family_name}"
        topics = [words.draw_value(random) for _ in range(8)]
        size = min(
            member.item_count - item_id, int(random.paretovariate(1.1) * (150 if layout.product == "edition" else 15))
        )
        kinds = random.choices(KINDS[:-1], PRODUCTS[layout.product].kind_weights, k=size)
        fonds_id = item_id + 1 if layout.has_hierarchy else None
        for kind in ["fonds"] * layout.has_hierarchy + kinds:
            item_id += 1
            persons, topic = [owner], random.choice(topics)
            title = collection if kind == "fonds" else f"{topic} {words.draw_value(random)} ({kind_names[kind]})"
            if kind in ("letter", "postcard"):
                persons.insert(random.random() < 0.35, population.draw_correspondent(random, owner))
                sender, addressee = (f"{person.given_name} {person.family_name}" for person in persons)
                title = f"{kind_names[kind]} {from_word} {sender} {to_word} {addressee}"
            creator = persons[0]
            persons = [respell_name(person) if random.random() < 0.05 else person for person in persons]
            values: dict[str, list[FieldValue]] = {
                "title": [title],
                "shelfmark": [format_shelfmark(member, item_id)],
                "kind": [kind],
                "language": [creator.region.language_codes[0]],
                "holder": [member.full_name],
                "collection": [collection],
                "addressee": list(persons[1:]),
            }
            if len(persons) > 1 or random.random() < 0.7:
                values["creator"] = [persons[0]]
                if random.random() < 0.04:
                    values["creator"].append(population.draw_correspondent(random, creator))
            if random.random() < 0.9:
                values["date"] = [draw_dating(random, creator)]
            if random.random() < 0.7:
                is_at_home = random.random() < 0.7
                values["town"] = [creator.town if is_at_home else population.towns[creator.region].draw_value(random)]
            if random.random() < note_share:
                note_words = [words.draw_value(random) for _ in range(2 + int(random.expovariate(1 / 10)))]
                values["note"] = [" ".join([topic, *note_words]) + "."]
            if random.random() < subject_share:
                values["subject"] = list(dict.fromkeys([topic, *random.sample(topics, random.randrange(3))]))
            yield Item(None if kind == "fonds" else fonds_id, values)


def encode_dating(style: str, dating: Dating) -> dict[str, Cell]:
    year, month, day = dating.year, dating.month, dating.day
    text = str(year) + (f"-{month:02}" if month else "") + (f"-{day:02}" if day else "")
    if style == "pair":
        margin = 5 if dating.is_estimate else 0
        return {"start": text if day else f"{year - margin}-01-01", "end": text if day else f"{year + margin}-12-31"}
    if dating.is_estimate:
        text = f"ca. {year}" if style == "text" else f"{year - 2}/{year + 2}"
    return {"value": year if style == "year" else None if style == "date" and not day else text}


def encode_value(layout: Layout, field: str, value: FieldValue) -> dict[str, Cell]:
    """Returns a cell for each part that a Storage of field can have."""
    if isinstance(value, Dating):
        return encode_dating(layout.date_style, value)
    if isinstance(value, Person):
        family, given = value.family_name, value.given_name
        return {
            "name": f"{given} {family}" if layout.name_style == "direct" else f"{family}, {given}",
            "family": family,
            "given": given,
            "authority": value.authority_id and layout.authority_prefix + value.authority_id,
            "born": value.birth_year if value.authority_id else None,
        }
    return {"value": layout.codes[field].get(value) if field in layout.codes else value}
