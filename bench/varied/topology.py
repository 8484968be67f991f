"""Builds the link graph: regions with a portal each, national portals, chains and cross links."""

from dataclasses import dataclass
from random import Random

REGION_SIZE = 25


@dataclass(frozen=True)
class Topology:
    regions: list[int]  # Region of each peer. The index of a region's portal equals the region.
    region_count: int
    mappings: list[tuple[int, int]]  # Source and target peer indexes.


def build_topology(peer_count: int, link_count: int, two_way_share: float, random: Random) -> Topology:
    """Returns a weakly connected graph with link_count linked pairs, or all pairs if there are fewer."""
    region_count = max(2, peer_count // REGION_SIZE)
    national_count = max(1, region_count // 8)
    weights = [(region + 2) ** -0.6 for region in range(region_count)]
    regions = list(range(region_count)) + random.choices(range(region_count), weights, k=peer_count - region_count)
    members = [[region] for region in range(region_count)]
    neighbours: list[list[int]] = [[] for _ in regions]
    links: list[tuple[int, int]] = []

    def add_link(source: int, target: int) -> None:
        if source != target and target not in neighbours[source]:
            neighbours[source].append(target)
            neighbours[target].append(source)
            links.append((source, target))

    for portal in range(1, region_count):
        add_link(portal, random.randrange(min(portal, national_count)))
    for peer in range(region_count, peer_count):
        candidates = members[regions[peer]]
        draw = random.random()
        add_link(peer, candidates[0] if draw < 0.3 else candidates[-1] if draw < 0.7 else random.choice(candidates))
        candidates.append(peer)
    spanning_link_count = len(links)

    # The other peers add no further link, which preserves leaves and chains.
    active_peers = [peer for peer in range(peer_count) if peer < region_count or random.random() < 0.65]
    for _ in range(link_count * 100):
        if len(links) >= link_count:
            break
        peer, draw = random.choice(active_peers), random.random()
        if draw < 0.35:
            add_link(peer, random.choice(neighbours[random.choice(neighbours[peer])]))
        elif draw < 0.7:
            add_link(peer, random.choice([other for other in active_peers if regions[other] == regions[peer]]))
        elif draw < 0.82:
            add_link(peer, random.randrange(national_count))
        else:
            add_link(peer, random.choice(active_peers))

    mappings = []
    for index, (source, target) in enumerate(links):
        mappings.append((source, target))
        # A peer's first link is its reason to join, and is more often two-way than later links.
        exponent = 0.25 if index < spanning_link_count else 2.0
        if random.random() < two_way_share**exponent:
            mappings.append((target, source))
    return Topology(regions, region_count, mappings)
