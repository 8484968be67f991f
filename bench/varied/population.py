"""Persons, places and words with Zipf-Mandelbrot frequencies, shared by the data and the queries."""

from dataclasses import dataclass
from functools import cache
from random import Random
from typing import Sequence

import vocabulary

PLACES = vocabulary.PLACES + [stem + ending for ending in vocabulary.PLACE_ENDINGS for stem in vocabulary.SURNAME_STEMS]
WORDS = vocabulary.WORDS + [word + ending for ending in vocabulary.WORD_ENDINGS for word in vocabulary.WORDS[:40]]


@dataclass(frozen=True)
class Person:
    surname: str
    forename: str
    authority: str | None
    born: int


def draw_rank(random: Random, count: int, offset: float) -> int:
    """Returns a rank below count, with probability about proportional to 1 / (rank + offset)."""
    return min(count - 1, int(offset * (1 + count / offset) ** random.random() - offset))


def draw_value(random: Random, values: Sequence[str]) -> str:
    return values[draw_rank(random, len(values), 3)]


def draw_person_index(random: Random, peer_count: int) -> int:
    return draw_rank(random, 250 * peer_count, 20)


@cache
def get_person(seed: int, index: int) -> Person:
    random = Random(seed * 1_000_003 + index)
    surname, forename = (
        random.choice(vocabulary.SURNAME_STEMS) + random.choice(vocabulary.SURNAME_ENDINGS),
        random.choice(vocabulary.FORENAMES),
    )
    if random.random() < 0.12:
        surname += "-" + random.choice(vocabulary.SURNAME_STEMS)
    if random.random() < 0.3:
        forename += " " + random.choice(vocabulary.FORENAMES)
    if random.random() < 0.06:
        forename += " von"
    has_authority = index < 2000 or random.random() < 0.6
    authority = str(116_000_000 + index * 7919 % 3_000_017) if has_authority else None
    return Person(surname, forename, authority, int(random.triangular(1620, 1930, 1810)))


def format_name(name_format: str, surname: str, forename: str) -> list[str]:
    """Returns the values of the name columns in name_format."""
    if name_format == "split":
        return [surname, forename]
    return [f"{surname}, {forename}" if name_format == "inverted" else f"{forename} {surname}"]
