"""The members, and the directed links between them."""

from dataclasses import dataclass
from random import Random

from layouts import Layout, create_layout
from population import Population, draw_region
from vocabulary import REGIONS, Region

MAPPINGS_PER_MEMBER = 2
MEMBERS_PER_PORTAL = 50
CORE_SHARE = 0.6
CORE_PRODUCTS = {"archive": 38, "library": 24, "edition": 10, "museum": 10, "repository": 8, "custom": 10}
SMALL_PRODUCTS = {"archive": 18, "edition": 14, "museum": 14, "repository": 12, "custom": 17, "spreadsheet": 25}


@dataclass(frozen=True, eq=False)
class Member:
    name: str
    full_name: str
    region: Region
    layout: Layout
    item_count: int
    is_core: bool  # whether it has the staff to maintain links for other members


def create_members(random: Random, population: Population, peer_count: int) -> list[Member]:
    """Returns the members in the order in which they joined: portals, other core members, small members."""
    portal_regions = [r for r in REGIONS for _ in range(round(peer_count * r.member_share / MEMBERS_PER_PORTAL))]
    portal_regions = portal_regions or [REGIONS[0]]
    members = []
    for index in range(peer_count):
        is_core = index < peer_count * CORE_SHARE
        if index < len(portal_regions):
            region, product = portal_regions[index], "portal"
        else:
            weights = CORE_PRODUCTS if is_core else SMALL_PRODUCTS
            region, product = draw_region(random), random.choices(list(weights), list(weights.values()))[0]
        median_item_count = 6000 if product == "portal" else 2000 if is_core else 900
        item_count = max(100, min(20_000, round(median_item_count * random.lognormvariate(0, 0.6))))
        name = f"{region.language_codes[0]}_{product}_{index}"
        full_name = f"{population.towns[region].draw_value(random)} {product.title()} {index}"
        members.append(Member(name, full_name, region, create_layout(random, product, region), item_count, is_core))
    return members


def create_links(random: Random, members: list[Member]) -> list[tuple[Member, Member]]:
    """Returns (source, target) pairs. Partners are preferred by degree, region and product."""
    links: dict[tuple[Member, Member], None] = {}
    neighbors: dict[Member, list[Member]] = {member: [] for member in members}

    def draw_partner(member: Member, candidates: list[Member], foreign_weight: float) -> Member:
        weights = [
            (len(neighbors[other]) + 1) ** 0.7
            * (1 if other.region is member.region else foreign_weight)
            * (5 if other.layout.product == "portal" else 3 if other.layout.product == member.layout.product else 1)
            for other in candidates
        ]
        return random.choices(candidates, weights)[0]

    def add_link(source: Member, target: Member, is_two_way: bool) -> None:
        links[source, target] = None
        if is_two_way:
            links[target, source] = None
        neighbors[source].append(target)
        neighbors[target].append(source)

    core = [member for member in members if member.is_core]
    for index, member in enumerate(members[1:], 1):
        partner = draw_partner(member, core[:index], 0.02)
        direction = "both" if member.is_core else random.choices(["export", "import", "both"], [50, 10, 40])[0]
        source, target = (partner, member) if direction == "import" else (member, partner)
        add_link(source, target, direction == "both")
    # The remaining links close cycles: with a neighbor's neighbor, or in a project that can cross borders.
    for _ in range(20 * len(members)):
        if len(links) >= MAPPINGS_PER_MEMBER * len(members):
            break
        member = random.choices(core, [other.item_count for other in core])[0]
        is_nearby = random.random() < 0.4
        candidates = [second for first in neighbors[member] for second in neighbors[first]] if is_nearby else core
        candidates = [other for other in candidates if other is not member and other not in neighbors[member]]
        if candidates:
            add_link(member, draw_partner(member, candidates, 0.3), random.random() < 0.6)
    return list(links)
