package org.peerquery.generate;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/**
 * Draws a connected graph of two-way links: a core grown by preferential attachment, which yields
 * hubs, further links in the core, which yield cycles, and chains that hang from the core.
 */
final class Topology {
  record Link(int first, int second) {}

  private Topology() {}

  /** Returns {@code 2 * peerCount} links, or fewer if the core is too small (in small networks). */
  static List<Link> drawLinks(int peerCount, Profile profile, Random random) {
    int chainLength = profile == Profile.SIMPLE ? 5 : 10;
    int chainCount = profile == Profile.SIMPLE ? 1 : Math.max(1, peerCount / 100);
    int coreSize = Math.max(Math.min(4, peerCount - 1), peerCount - chainCount * chainLength);
    Set<Link> links = new LinkedHashSet<>();
    // Each peer occurs once per link, so a uniform draw is proportional to the degree.
    List<Integer> endpoints = new ArrayList<>(List.of(0));
    int coreLinkCount = Math.min(peerCount + coreSize, coreSize * (coreSize - 1) / 2);
    for (int nextPeer = 1; links.size() < coreLinkCount; nextPeer++) {
      int peer = nextPeer < coreSize ? nextPeer : random.nextInt(coreSize);
      int neighbor = SeededHash.chooseElement(random, endpoints);
      if (peer != neighbor
          && links.add(new Link(Math.min(peer, neighbor), Math.max(peer, neighbor)))) {
        endpoints.add(peer);
        endpoints.add(neighbor);
      }
    }
    for (int peer = coreSize; peer < peerCount; peer++) {
      boolean startsChain = (peer - coreSize) % chainLength == 0;
      links.add(new Link(startsChain ? random.nextInt(coreSize) : peer - 1, peer));
    }
    return List.copyOf(links);
  }
}
