package org.peerquery.conformance;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.reference.CaseFile;
import org.peerquery.reference.CaseFile.CaseQuery;

/** Generates a small cyclic network with queries, mapping edits and failing peers. */
public final class RandomNetwork {
  private static final int QUERY_COUNT = 5;
  private static final int SEARCH_COUNT = Integer.getInteger("searchCount", 2);

  private final Choices choices;
  private final SortedMap<String, List<RandomTable>> layouts = new TreeMap<>();
  private final SortedMap<String, String> mappings = new TreeMap<>();
  private final Map<String, RandomDeclarations> declarations = new TreeMap<>();
  private final int networkScopePercent;

  private RandomNetwork(long seed) {
    this.choices = new Choices(seed);
    this.networkScopePercent = choices.drawChance(20) ? 25 : 0;
  }

  /** Returns the case for {@code seed}, without expected rows. */
  public static CaseFile generateCase(long seed) {
    return generateCase(seed, Attribute.FAMILIES);
  }

  /** Draws the columns from {@code families}. */
  static CaseFile generateCase(long seed, List<List<List<Attribute>>> families) {
    RandomNetwork network = new RandomNetwork(seed);
    SortedMap<String, CaseFile.Peer> peers = network.generatePeers(families);
    network.generateMappings();
    return new CaseFile("seed_" + seed, null, peers, network.mappings, network.generateQueries());
  }

  private SortedMap<String, CaseFile.Peer> generatePeers(List<List<List<Attribute>>> allFamilies) {
    List<List<List<Attribute>>> families = choices.drawSome(allFamilies, choices.drawBetween(2, 4));
    SortedMap<String, CaseFile.Peer> peers = new TreeMap<>();
    int peerCount = choices.drawBetween(2, 5);
    for (int index = 0; index < peerCount; index++) {
      List<RandomTable> tables =
          index > 0 && choices.drawChance(35)
              ? layouts.get(drawPeer())
              : RandomTable.generateLayout(choices, families);
      layouts.put("p" + index, tables);
      RandomDeclarations declared = new RandomDeclarations(choices, tables);
      declarations.put("p" + index, declared);
      peers.put(
          "p" + index,
          new CaseFile.Peer(
              tables.stream()
                  .map(table -> table.generateScript(choices, declared))
                  .collect(Collectors.joining()),
              declared.formatYaml()));
    }
    return peers;
  }

  /** Links all peers by a ring or by a two-way tree, and adds some mappings at random. */
  private void generateMappings() {
    boolean isRing = choices.drawChance(50);
    for (int index = isRing ? 0 : 1; index < layouts.size(); index++) {
      String neighbor =
          "p" + (isRing ? (index + 1) % layouts.size() : choices.drawBetween(0, index - 1));
      addMapping(mappings, "p" + index, neighbor, "");
      if (!isRing) {
        addMapping(mappings, neighbor, "p" + index, "");
      }
    }
    for (int extraCount = choices.drawBetween(0, 2); extraCount > 0; extraCount--) {
      List<String> ends = choices.drawSome(List.copyOf(layouts.keySet()), 2);
      addMapping(mappings, ends.get(0), ends.get(1), "_" + extraCount);
    }
  }

  private void addMapping(
      Map<String, String> destination, String source, String target, String suffix) {
    destination.put(
        source + "_to_" + target + suffix,
        new RandomMapping(
                choices,
                source,
                layouts.get(source),
                target,
                layouts.get(target),
                declarations.get(target))
            .generateSql(choices.drawChance(networkScopePercent)));
  }

  /**
   * Asks some queries, and then repeats them after edits, so that cached plans have to be repaired.
   */
  private List<CaseQuery> generateQueries() {
    List<CaseQuery> queries = new ArrayList<>();
    for (int index = 0; index < QUERY_COUNT; index++) {
      String peer = drawPeer();
      RandomQuery query = RandomQuery.generateQuery(choices, layouts.get(peer));
      queries.add(
          new CaseQuery(peer, query.sql(), query.params(), List.of(), null, generateFailures()));
    }
    for (CaseQuery repeated : choices.drawSome(queries, 3)) {
      queries.add(
          new CaseQuery(
              repeated.peer(),
              repeated.sql(),
              repeated.params(),
              List.of(),
              generateEdit(),
              generateFailures()));
    }
    for (int index = 0; index < SEARCH_COUNT; index++) {
      String peer = drawPeer();
      queries.add(
          new CaseQuery(
              peer,
              RandomSearch.generateSql(choices, layouts.get(peer)),
              List.of(),
              List.of(),
              null,
              generateFailures()));
    }
    return queries;
  }

  /** Deletes, replaces or adds one mapping. */
  private SortedMap<String, String> generateEdit() {
    SortedMap<String, String> edits = new TreeMap<>();
    String name = choices.drawOne(List.copyOf(mappings.keySet()));
    if (choices.drawChance(30)) {
      edits.put(name, "");
    } else if (choices.drawChance(65)) {
      String[] words = name.split("_", -1);
      addMapping(edits, words[0], words[2], words.length > 3 ? "_" + words[3] : "");
    } else {
      List<String> ends = choices.drawSome(List.copyOf(layouts.keySet()), 2);
      addMapping(edits, ends.get(0), ends.get(1), "_new");
    }
    return edits;
  }

  private @Nullable SortedMap<String, Integer> generateFailures() {
    return choices.drawChance(15)
        ? new TreeMap<>(Map.of(drawPeer(), choices.drawOne(List.of(0, 0, 0, 1, 2))))
        : null;
  }

  private String drawPeer() {
    return choices.drawOne(List.copyOf(layouts.keySet()));
  }
}
