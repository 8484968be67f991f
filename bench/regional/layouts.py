"""Cataloging products, and the layout of one installation after its local changes."""

from dataclasses import dataclass
from random import Random

from vocabulary import FIELDS, KINDS, PERSON_FIELDS, REGIONS, Region


@dataclass(frozen=True)
class Product:
    """names has an entry for each of FIELDS, or is empty to use the region's. storage has a letter for each:

    c: a column of the item table      l: a reference to a lookup table      -: absent
    d: rows of a detail table          m: a many-to-many link                a: attribute-value rows
    ?: chosen by each installation
    """

    item_table: str
    person_table: str
    names: str
    storage: str
    date_styles: str
    name_styles: str
    kind_weights: tuple[int, ...]


ARCHIVE_NAMES = "unit_title reference_code unit_date genre language place scope_content repository fonds term "
LIBRARY_NAMES = "title call_number issued material lang_code imprint_place summary library provenance topic "
EDITION_NAMES = "heading siglum written doc_type text_lang origin abstract witness_holder volume keyword "
MUSEUM_NAMES = "object_title inventory_no produced object_type lang site description owner department concept "
PORTAL_NAMES = "title shelfmark created genre language place abstract institution collection subject "
PRODUCTS = {
    "archive": Product(
        "unit", "actor", ARCHIVE_NAMES + "originator addressee", "ccccclcl-mmm", "period pair text", "inverted split",
        (30, 8, 40, 8, 3, 3, 2, 6),
    ),
    "library": Product(
        "biblio", "name_entry", LIBRARY_NAMES + "author recipient", "cdcccccdcddd", "year text period", "inverted",
        (45, 20, 1, 3, 24, 3, 2, 2),
    ),
    "edition": Product(
        "letter", "person", EDITION_NAMES + "sender receiver", "ccc-clcl-mll", "pair period date",
        "split inverted inverted direct", (1, 0, 0, 0, 0, 0, 0, 0),
    ),
    "museum": Product(
        "artefact", "constituent", MUSEUM_NAMES + "maker dedicatee", "cccc-ld-lmmm", "pair year", "split inverted",
        (15, 5, 1, 40, 22, 10, 1, 6),
    ),
    "repository": Product(
        "resource", "agent", PORTAL_NAMES + "creator recipient", "ccaaaaaalaaa", "text", "inverted",
        (35, 12, 5, 25, 8, 10, 3, 2),
    ),
    "portal": Product(
        "record", "agent", PORTAL_NAMES + "creator addressee", "ccccclcllmmm", "period", "inverted",
        (60, 15, 8, 5, 4, 4, 3, 1),
    ),
    "custom": Product(
        "dokument", "person", "", "cccc??c-????", "date year text pair", "split split inverted direct",
        (50, 10, 15, 10, 5, 5, 3, 2),
    ),
    "spreadsheet": Product(
        "inventory", "person", "", "ccccccc-c-cc", "text text year date", "inverted inverted split direct",
        (60, 8, 10, 10, 2, 6, 2, 2),
    ),
}  # fmt: skip
OMISSION_RATES = {"language": 0.3, "town": 0.15, "note": 0.1, "holder": 0.2, "collection": 0.2, "subject": 0.3}
AUTHORITY_PREFIXES = ("", "", "https://d-nb.info/gnd/", "http://d-nb.info/gnd/", "(DE-588)")
ROLE_CODES = (("'aut'", "'rcp'"), ("'creator'", "'addressee'"), ("100", "700"), ("'V'", "'A'"))


@dataclass(frozen=True)
class Storage:
    """Where a field is stored. columns maps its parts to columns of the lookup, else detail, else item table."""

    columns: dict[str, str]
    detail_table: str | None = None
    discriminator: tuple[str, str] | None = None  # a column of detail_table and its SQL literal for this field
    lookup_table: str | None = None
    lookup_reference: str = ""  # the column of the detail or item table that references lookup_table


@dataclass(frozen=True)
class Layout:
    product: str
    item_table: str
    item_reference: str  # the column by which a detail table references item_table
    fields: dict[str, Storage]
    date_style: str
    name_style: str
    authority_prefix: str
    codes: dict[str, dict[str, str]]  # for kind and language: the stored code of each value that has one
    has_primary_key: bool
    has_hierarchy: bool
    has_public_flag: bool
    has_role_table: bool


def create_codes(random: Random, region: Region) -> dict[str, dict[str, str]]:
    kind_codes = random.choice([KINDS, region.kind_names.split(), [f"{index + 1}0" for index in range(len(KINDS))]])
    style = random.choice([0, 1, 1, 2])
    return {
        "kind": {kind: code for kind, code in zip(KINDS, kind_codes) if kind == "letter" or random.random() < 0.85},
        "language": {other.language_codes[0]: other.language_codes[style] for other in REGIONS},
    }


def create_layout(random: Random, product_name: str, region: Region) -> Layout:
    product = PRODUCTS[product_name]
    date_style, name_style = random.choice(product.date_styles.split()), random.choice(product.name_styles.split())
    is_portal = product_name == "portal"
    has_authority = is_portal or random.random() < region.authority_share
    has_role_table = product_name in ("archive", "museum") and random.random() < 0.4
    role_column, role_codes = ("role_id", ("1", "2")) if has_role_table else ("relator", random.choice(ROLE_CODES))
    person_parts = ["family", "given"] if name_style == "split" else ["name"]
    person_parts += ["authority"] if has_authority else []
    person_mode = random.choice("cllm")
    fields = {}
    for field, name, local_name, mode in zip(
        FIELDS, (product.names or region.field_names).split(), region.field_names.split(), product.storage, strict=True
    ):
        if mode == "-" or (not is_portal and random.random() < OMISSION_RATES.get(field, 0)):
            continue
        name = local_name if random.random() < 0.1 else name
        is_person = field in PERSON_FIELDS
        if mode == "?":
            mode = person_mode if is_person else random.choice("dm" if field == "subject" else "cl")
        parts = (
            person_parts if is_person else ["start", "end"] if (field, date_style) == ("date", "pair") else ["value"]
        )
        if mode == "c":
            fields[field] = Storage({part: name if len(parts) == 1 else f"{name}_{part}" for part in parts})
        elif mode == "a":
            columns = {part: "uri" if part == "authority" else "literal" for part in parts}
            fields[field] = Storage(columns, "property_value", ("property", f"'dc:{name}'"))
        elif is_person:
            columns = {part: part for part in parts} | ({} if mode == "d" else {"born": "birth_year"})
            role = (role_column, role_codes[PERSON_FIELDS.index(field)])
            fields[field] = {
                "l": Storage(columns, None, None, product.person_table, f"{name}_id"),
                "d": Storage(columns, product.person_table, role),
                "m": Storage(columns, f"{product.item_table}_name", role, product.person_table, "person_id"),
            }[mode]
        else:
            detail_table = None if mode == "l" else f"{product.item_table}_{name}"
            fields[field] = Storage({"value": "label"}, detail_table, None, None if mode == "d" else name, f"{name}_id")
    return Layout(
        product_name,
        product.item_table,
        f"{product.item_table}_id",
        fields,
        date_style,
        name_style,
        random.choice(AUTHORITY_PREFIXES),
        create_codes(random, region),
        has_primary_key=product_name != "spreadsheet" or random.random() < 0.5,
        has_hierarchy=product_name == "archive",
        has_public_flag=product_name in ("archive", "museum", "repository") and random.random() < 0.4,
        has_role_table=has_role_table,
    )
