"""The persons, towns and words that catalogs describe and researchers ask for, with their frequencies."""

from bisect import bisect
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import accumulate
from random import Random
from typing import Generic, TypeVar

from vocabulary import REGIONS, Region

Value = TypeVar("Value")
PERSONS_PER_MEMBER = 150
ERA_SHARES = {1560: 0.04, 1640: 0.06, 1700: 0.12, 1750: 0.22, 1800: 0.24, 1850: 0.22, 1890: 0.10}


class Zipf(Generic[Value]):
    """Draws values[index] with a probability proportional to 1 / (index + offset)."""

    def __init__(self, values: Sequence[Value], offset: int = 1) -> None:
        self.values = values
        self.cumulative_weights = list(accumulate(1 / (index + offset) for index in range(len(values))))

    def get_quantile(self, fraction: float) -> Value:
        return self.values[bisect(self.cumulative_weights, fraction * self.cumulative_weights[-1])]

    def draw_value(self, random: Random) -> Value:
        return self.get_quantile(random.random())


@dataclass(frozen=True)
class Person:
    family_name: str
    given_name: str
    birth_year: int
    authority_id: str | None
    town: str
    region: Region
    era: int
    seed: int


def compose_terms(random: Random, *part_lists: Sequence[str]) -> list[str]:
    """Returns each concatenation of one part from every list, in random order."""
    terms = [""]
    for parts in part_lists:
        terms = [term + (part.lower() if term else part) for term in terms for part in parts]
    random.shuffle(terms)
    return terms


def draw_region(random: Random) -> Region:
    return random.choices(REGIONS, [region.member_share for region in REGIONS])[0]


class Population:
    """Persons form a cohort for each region and era. Fame within a cohort follows a Zipf distribution."""

    def __init__(self, random: Random, peer_count: int) -> None:
        self.words: dict[Region, Zipf[str]] = {}
        self.towns: dict[Region, Zipf[str]] = {}
        self.cohorts: dict[tuple[Region, int], Zipf[Person]] = {}
        for region in REGIONS:
            stems, endings, words = region.stems.split(), region.surname_endings.split(), region.words.split()
            rare_words = compose_terms(random, words, words) + compose_terms(random, stems, endings, words)
            self.words[region] = Zipf(words + rare_words, 8)
            self.towns[region] = Zipf(region.towns.split() + compose_terms(random, stems, stems), 2)
            surnames = Zipf(compose_terms(random, stems, endings) + compose_terms(random, stems, stems, endings), 40)
            for era, era_share in ERA_SHARES.items():
                person_count = max(10, round(peer_count * PERSONS_PER_MEMBER * region.member_share * era_share))
                persons = [self.create_person(random, region, era, surnames, rank) for rank in range(person_count)]
                self.cohorts[region, era] = Zipf(persons, 4)

    def create_person(self, random: Random, region: Region, era: int, surnames: Zipf[str], rank: int) -> Person:
        given_name = " ".join(random.sample(region.given_names.split(), 2 if random.random() < 0.25 else 1))
        seed = random.getrandbits(48)
        authority_id = str(10**9 + seed % 10**9) if rank < 50 or random.random() < 0.6 else None
        family_name, town = surnames.draw_value(random), self.towns[region].draw_value(random)
        return Person(family_name, given_name, era + random.randrange(30), authority_id, town, region, era, seed)

    def draw_person(self, random: Random, home_region: Region, draw_count: int = 1) -> Person:
        """Returns the most famous of draw_count persons from one cohort."""
        region = home_region if random.random() < 0.8 else draw_region(random)
        era = random.choices(list(ERA_SHARES), list(ERA_SHARES.values()))[0]
        return self.cohorts[region, era].get_quantile(min(random.random() for _ in range(draw_count)))

    def draw_correspondent(self, random: Random, person: Person, circle_size: int = 300) -> Person:
        """Draws one of person's circle_size most frequent correspondents, who are the same in all catalogs."""
        digest = person.seed * int((circle_size + 1) ** random.random()) * 0x9E3779B97F4A7C15 % 2**61
        region = person.region if digest % 5 else REGIONS[digest // 5 % len(REGIONS)]
        return self.cohorts[region, person.era].get_quantile(digest // 2**29 / 2**32)
