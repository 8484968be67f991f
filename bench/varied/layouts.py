"""Draws each peer's layout from independent design decisions."""

from dataclasses import dataclass
from random import Random
from typing import Mapping, TypeVar

import population
import vocabulary

T = TypeVar("T")
PRODUCT_COUNT = 12


def choose_weighted(random: Random, weights: Mapping[T, float]) -> T:
    return random.choices(list(weights), list(weights.values()))[0]


@dataclass(frozen=True)
class Code:
    """A code column. If table is set, the column references that code table by row number."""

    column: str
    table: str | None
    values: dict[str, str | int]  # Concept -> value in the column.
    labels: dict[str, str]  # Concept -> value in the code table's column `code`.


@dataclass(frozen=True)
class Field:
    """Location of an item's value. storage is inline, lookup, collection, detail or attribute."""

    storage: str
    table: str
    columns: list[str]
    foreign_key: str | None = None  # Column of the item table, for lookup and collection.


@dataclass(frozen=True)
class Layout:
    peer: str
    institution: str
    names: dict[str, str]  # Concept -> identifier.
    key_style: str  # surrogate, natural or none.
    party_style: str  # inline, foreign_key, link, embedded or attribute.
    name_format: str  # inverted, split or natural.
    date_format: str  # date, period, iso_text, dotted, pair or year.
    authority_prefix: str | None
    fields: dict[str, Field]
    kind: Code | None  # None if the catalog has letters only.
    role: Code | None  # Also holds the property codes of an attribute table.
    languages: dict[str, str]
    has_birth_year: bool
    has_public_flag: bool
    has_view: bool
    is_portal: bool

    @property
    def item_table(self) -> str:
        return self.names["item"]

    @property
    def item_key(self) -> str | None:
        return {"surrogate": "id", "natural": self.names["shelfmark"], "none": None}[self.key_style]

    @property
    def item_reference(self) -> str:
        """Column by which a child table references the item table."""
        return f"{self.item_table}_{self.item_key}"

    @property
    def party_table(self) -> str:
        return self.names["attribute" if self.party_style == "attribute" else "party"]

    @property
    def has_person_table(self) -> bool:
        return self.party_style in ("foreign_key", "link")

    def get_role_cell(self, concept: str) -> tuple[str, str | int]:
        """Returns the role column and its value for concept."""
        assert self.role, f"layout {self.peer} has no role column for concept {concept}"
        return self.role.column, self.role.values[concept]

    def get_name_columns(self, role: str) -> list[str]:
        if self.party_style == "attribute":
            return ["value"]
        prefix = self.names[role] + "_" if self.party_style == "inline" else ""
        concepts = ("surname", "forename") if self.name_format == "split" else ("name",)
        return [prefix + self.names[concept] for concept in concepts]

    def get_authority_column(self, role: str) -> str:
        return (self.names[role] + "_" if self.party_style == "inline" else "") + self.names["authority"]


def draw_labels(random: Random, concepts: tuple[str, ...]) -> dict[str, str]:
    return dict(zip(concepts, random.choice(vocabulary.CODE_LISTS[concepts]).split()))


def draw_code(random: Random, name: str, labels: dict[str, str]) -> Code:
    style = choose_weighted(random, {"text": 55, "integer": 15, "table": 30})
    numbers = dict(zip(labels, random.sample(range(1, 200), len(labels))))
    if style == "table":
        return Code(name + "_id", name + "_list", dict(numbers), labels)
    return Code(name, None, dict(labels if style == "text" else numbers), labels)


def build_field(field: str, storage: str, names: dict[str, str], date_format: str) -> Field:
    name = names[field]
    columns = [name + "_from", name + "_to"] if field == "date" and date_format == "pair" else [name]
    if storage == "inline":
        return Field(storage, names["item"], columns)
    if storage == "detail":
        return Field(storage, f"{names['item']}_{name}", columns)
    if storage == "attribute":
        return Field(storage, names["attribute"], ["value"])
    return Field(storage, name, [names["label"]], (name if storage == "lookup" else names["collection"]) + "_id")


def draw_layout(seed: int, index: int, is_portal: bool) -> Layout:
    """Installations of one product share its structure. Conventions and optional fields are local."""
    local = Random(f"{seed}/layout/{index}")
    sector, prefix = choose_weighted(
        local, {("archive", "Stadtarchiv"): 5, ("museum", "Museum"): 2.5, ("library", "Universitätsbibliothek"): 2.5}
    )
    if is_portal:
        sector, prefix = "portal", "Landesarchiv"
    uses_product = not is_portal and local.random() < 0.45
    design = Random(f"{seed}/product/{population.draw_rank(local, PRODUCT_COUNT, 2)}") if uses_product else local

    language = choose_weighted(design, {0: 5, 1: 4, 2: 1})
    names = {concept: design.choice(options[language].split()) for concept, options in vocabulary.IDENTIFIERS.items()}
    is_professional = is_portal or uses_product
    party_style = choose_weighted(
        design,
        {"link": 50, "embedded": 20, "attribute": 15, "foreign_key": 15}
        if is_professional
        else {"inline": 40, "foreign_key": 25, "link": 20, "embedded": 15},
    )
    key_style = choose_weighted(
        design,
        {
            "surrogate": 100 if is_professional else 65,
            "natural": 0 if is_professional else 20,
            "none": 35 if party_style == "inline" else 0,
        },
    )
    name_format = choose_weighted(design, {"inverted": 62, "split": 32, "natural": 0 if is_professional else 10})
    date_format = choose_weighted(
        design,
        {"period": 30, "iso_text": 25, "pair": 20, "date": 15}
        if is_professional
        else {"date": 30, "iso_text": 22, "period": 15, "dotted": 13, "pair": 8, "year": 12},
    )
    weights = {
        "title": {"inline": 90, "detail": 10},
        "date": {"inline": 80, "detail": 20},
        "holder": {"inline": 30, "lookup": 45, "collection": 25},
        "place": {"inline": 55, "lookup": 45},
        "language": {"inline": 1},
        "summary": {"inline": 70, "detail": 30},
        "extent": {"inline": 1},
        "subject": {"detail": 1},
    }
    storages = {field: choose_weighted(design, options) for field, options in weights.items()}
    role_labels = draw_labels(design, vocabulary.ROLES)
    if party_style == "attribute":
        name_format, date_format = "inverted", "iso_text"
        properties = {"date": "dc:date", "place": "dc:spatial", "summary": "dc:description", "subject": "dc:subject"}
        storages |= dict.fromkeys(properties, "attribute")
        role_labels = {"sender": "dc:creator", "addressee": "bibo:recipient", "mentioned": "dc:references"} | properties
    elif party_style == "inline":
        storages = dict.fromkeys([field for field in storages if field != "subject"], "inline")
    role = None if party_style in ("inline", "foreign_key") else draw_code(design, names["role"], role_labels)
    kind = draw_code(design, names["kind"], draw_labels(design, vocabulary.KINDS))

    presence = {
        "title": 1,
        "date": 1,
        "holder": 0.95 if uses_product else 0.75,
        "place": 0.75,
        "language": 0.5,
        "summary": 0.55,
        "extent": 0.45,
        "subject": 0.5,
    }
    fields = {
        field: build_field(field, storage, names, date_format)
        for field, storage in storages.items()
        if local.random() < presence[field] + 0.3 * is_portal
    }
    return Layout(
        peer=f"{sector}_{index:03d}",
        institution=f"{prefix} {population.PLACES[index % len(population.PLACES)]}",
        names=names,
        key_style=key_style,
        party_style=party_style,
        name_format=name_format,
        date_format=date_format,
        authority_prefix=local.choice(vocabulary.AUTHORITY_PREFIXES) if is_portal or local.random() < 0.75 else None,
        fields=fields,
        kind=kind if is_professional or local.random() < 0.65 else None,
        role=role,
        languages=draw_labels(local, vocabulary.LANGUAGES),
        has_birth_year=party_style in ("foreign_key", "link") and local.random() < 0.7,
        has_public_flag=local.random() < 0.3,
        has_view=key_style == "surrogate" and not is_portal and local.random() < 0.08,
        is_portal=is_portal,
    )
