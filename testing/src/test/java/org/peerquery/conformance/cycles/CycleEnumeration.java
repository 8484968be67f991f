package org.peerquery.conformance.cycles;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.peerquery.conformance.Choices;
import org.peerquery.conformance.cycles.CycleMapping.JoinStyle;
import org.peerquery.conformance.cycles.CycleMapping.PersonKey;
import org.peerquery.conformance.cycles.CyclePeer.Shape;
import org.peerquery.reference.CaseFile;

/**
 * The small cycles on which plans must finish. Their names have four forms:
 *
 * <ul>
 *   <li>{@code pair_SHAPE_SHAPE_KEY_JOIN_ENCODING_ROLECOUNT}: two peers, of which the second has
 *       the encoding
 *   <li>{@code feature_SHAPE_SHAPE_KEY_JOIN_FEATURE}: two peers, with one {@link Feature}
 *   <li>{@code triple_SHAPE_SHAPE_SHAPE_KEY_JOIN_DIRECTION}: a one-way or two-way ring of three
 *   <li>{@code ring_SEED}: two to six peers, with each peer and mapping drawn independently
 * </ul>
 */
public final class CycleEnumeration {
  private static final List<String> ROLES = List.of("sender", "recipient");
  private static final List<Shape> SHAPES = List.of(Shape.values());
  private static final int FEATURE_PERCENT = 20;
  private static final List<CycleNetwork> ENUMERATED = enumerateNetworks();

  private CycleEnumeration() {}

  /**
   * Returns the ring or the enumerated networks whose whole name matches {@code namePattern}. Of
   * several with the same peers and mappings, it returns the first.
   */
  public static List<CycleNetwork> findNetworks(String namePattern) {
    if (namePattern.matches("ring_[0-9]+")) {
      return List.of(drawRing(Long.parseLong(namePattern.substring("ring_".length()))));
    }
    Set<List<Object>> definitions = new HashSet<>();
    List<CycleNetwork> networks = new ArrayList<>();
    for (CycleNetwork network : ENUMERATED) {
      if (network.getName().matches(namePattern)) {
        CaseFile caseFile = network.generateCase();
        if (definitions.add(List.of(caseFile.peers(), caseFile.mappings()))) {
          networks.add(network);
        }
      }
    }
    return networks;
  }

  /** Returns an enumerated network for an even {@code seed}, and a ring for an odd one. */
  public static CycleNetwork drawNetwork(long seed) {
    return seed % 2 == 0 ? new Choices(seed).drawOne(ENUMERATED) : drawRing(seed);
  }

  private static List<CycleNetwork> enumerateNetworks() {
    List<CycleNetwork> networks = new ArrayList<>();
    for (Shape first : SHAPES) {
      for (Shape second : SHAPES) {
        for (PersonKey key : PersonKey.values()) {
          for (JoinStyle join : JoinStyle.values()) {
            addPairs(networks, List.of(first, second), key, join);
            addTriples(networks, first, second, key, join);
          }
        }
      }
    }
    return List.copyOf(networks);
  }

  private static void addPairs(
      List<CycleNetwork> networks, List<Shape> shapes, PersonKey key, JoinStyle join) {
    String choices = formatName(shapes.getFirst(), shapes.getLast(), key, join);
    boolean isSorted = shapes.getFirst().compareTo(shapes.getLast()) <= 0;
    for (Encoding encoding : Encoding.values()) {
      for (int roleCount = 1; roleCount <= ROLES.size(); roleCount++) {
        if (isSorted || encoding != Encoding.PLAIN) {
          networks.add(
              new CycleNetwork(
                  formatName("pair", choices, encoding, roleCount),
                  createPeers(
                      shapes,
                      List.of(Encoding.PLAIN, encoding),
                      List.of(Set.of(), Set.of()),
                      roleCount),
                  false,
                  () -> new CycleMapping.Style(key, join, Set.of())));
        }
      }
    }
    for (Feature feature : isSorted ? Feature.values() : new Feature[0]) {
      Set<Feature> features = Set.of(feature);
      networks.add(
          new CycleNetwork(
              formatName("feature", choices, feature),
              createPeers(
                  shapes,
                  List.of(Encoding.PLAIN, Encoding.PLAIN),
                  List.of(features, features),
                  ROLES.size()),
              false,
              () -> new CycleMapping.Style(key, join, features)));
    }
  }

  /** Adds the rings that start at their smallest shape, which omits most rotations. */
  private static void addTriples(
      List<CycleNetwork> networks, Shape first, Shape second, PersonKey key, JoinStyle join) {
    for (Shape third : SHAPES) {
      for (boolean isTwoWay : List.of(false, true)) {
        if (first.compareTo(second) <= 0 && (isTwoWay ? second : first).compareTo(third) <= 0) {
          networks.add(
              new CycleNetwork(
                  formatName(
                      "triple", first, second, third, key, join, isTwoWay ? "twoway" : "oneway"),
                  createPeers(
                      List.of(first, second, third),
                      List.of(Encoding.PLAIN, Encoding.ORDER, Encoding.URI),
                      List.of(Set.of(), Set.of(), Set.of()),
                      ROLES.size()),
                  isTwoWay,
                  () -> new CycleMapping.Style(key, join, Set.of())));
        }
      }
    }
  }

  private static CycleNetwork drawRing(long seed) {
    Choices choices = new Choices(seed);
    int peerCount = choices.drawBetween(2, 6);
    List<CyclePeer> peers =
        createPeers(
            Stream.generate(() -> choices.drawOne(SHAPES)).limit(peerCount).toList(),
            Stream.generate(() -> choices.drawOne(List.of(Encoding.values())))
                .limit(peerCount)
                .toList(),
            Stream.generate(() -> drawFeatures(choices, true)).limit(peerCount).toList(),
            choices.drawChance(75) ? 2 : 1);
    return new CycleNetwork(
        "ring_" + seed,
        peers,
        choices.drawChance(50),
        () ->
            new CycleMapping.Style(
                choices.drawOne(List.of(PersonKey.values())),
                choices.drawOne(List.of(JoinStyle.values())),
                drawFeatures(choices, false)));
  }

  private static Set<Feature> drawFeatures(Choices choices, boolean isForPeer) {
    Set<Feature> features = EnumSet.noneOf(Feature.class);
    for (Feature feature : Feature.values()) {
      if (feature.isPeerFeature() == isForPeer && choices.drawChance(FEATURE_PERCENT)) {
        features.add(feature);
      }
    }
    return features;
  }

  private static List<CyclePeer> createPeers(
      List<Shape> shapes, List<Encoding> encodings, List<Set<Feature>> features, int roleCount) {
    List<CyclePeer> peers = new ArrayList<>();
    for (int index = 0; index < shapes.size(); index++) {
      peers.add(
          new CyclePeer(
              String.valueOf((char) ('a' + index)),
              shapes.get(index),
              encodings.get(index),
              features.get(index),
              ROLES.subList(0, roleCount),
              encodings.contains(Encoding.CASE)));
    }
    return peers;
  }

  private static String formatName(Object... parts) {
    return Arrays.stream(parts).map(String::valueOf).collect(joining("_")).toLowerCase(Locale.ROOT);
  }
}
