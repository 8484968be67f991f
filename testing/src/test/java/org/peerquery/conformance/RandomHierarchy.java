package org.peerquery.conformance;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.peerquery.reference.CaseFile;
import org.peerquery.reference.CaseFile.CaseQuery;

/**
 * Generates a ring of peers with trees, and queries with {@code WITHIN}. The trees share keys and
 * titles, and have gaps and cycles. Mappings can filter rows, and can omit the hierarchy.
 */
final class RandomHierarchy {
  private static final int QUERY_COUNT = 5;

  private final Choices choices;
  private final int peerCount;

  private RandomHierarchy(long seed) {
    choices = new Choices(seed);
    peerCount = choices.drawBetween(2, 4);
  }

  static CaseFile generateCase(long seed) {
    return new RandomHierarchy(seed).generateNetwork("hierarchy_" + seed);
  }

  private CaseFile generateNetwork(String name) {
    SortedMap<String, CaseFile.Peer> peers = new TreeMap<>();
    SortedMap<String, String> mappings = new TreeMap<>();
    for (int index = 0; index < peerCount; index++) {
      String peer = "p" + index;
      peers.put(peer, generatePeer());
      for (String target : List.of("p" + (index + 1) % peerCount, drawPeer())) {
        if (!target.equals(peer)) {
          mappings.put(peer + "_to_" + target, generateMapping(peer, target));
        }
      }
    }
    List<CaseQuery> queries = new ArrayList<>();
    for (int index = 0; index < QUERY_COUNT; index++) {
      SortedMap<String, Integer> failures =
          choices.drawChance(15) ? new TreeMap<>(Map.of(drawPeer(), 0)) : null;
      queries.add(new CaseQuery(drawPeer(), generateQuery(), List.of(), List.of(), null, failures));
    }
    return new CaseFile(name, null, peers, mappings, queries);
  }

  private CaseFile.Peer generatePeer() {
    StringBuilder script =
        new StringBuilder(
            "CREATE TABLE unit (id %1$s PRIMARY KEY, parent_id %1$s, title TEXT, year INTEGER);\n"
                .formatted(choices.drawOne("INTEGER", "INTEGER", "TEXT")));
    int rowCount = choices.drawBetween(1, 7);
    for (int id = 1; id <= rowCount; id++) {
      script.append(
          "INSERT INTO unit VALUES (%d, %s, %s, %s);\n"
              .formatted(
                  id,
                  choices.drawChance(15)
                      ? "NULL"
                      : choices.drawBetween(0, choices.drawChance(15) ? rowCount : id - 1),
                  choices.drawChance(10) ? "NULL" : drawTitle(),
                  choices.drawChance(20) ? "NULL" : choices.drawBetween(1, 3)));
    }
    return new CaseFile.Peer(script.toString(), "tables: all\nhierarchies: {unit: parent_id}\n");
  }

  private String generateMapping(String source, String target) {
    String units =
        "INSERT INTO %s.unit (id, title, year) SELECT MAKE_KEY('unit', u.id), u.title, %s FROM %s%s.unit u%s;\n"
            .formatted(
                target,
                choices.drawOne("u.year", "u.year", "NULL"),
                choices.drawChance(15) ? "ONLY " : "",
                source,
                choices.drawOne("", "", " WHERE u.year < 3", " WHERE u.title <> 'a'"));
    return choices.drawChance(15)
        ? units
        : units
            + ("INSERT INTO %s.unit_ancestor (unit_id, ancestor_id) SELECT MAKE_KEY('unit', a.unit_id),"
                    + " MAKE_KEY('unit', a.ancestor_id) FROM %s.unit_ancestor a;\n")
                .formatted(target, source);
  }

  private String generateQuery() {
    String condition =
        choices.drawOne(
            "f.title = " + drawTitle(),
            "u.title = " + drawTitle(),
            "f.year >= 2",
            "u.year = f.year",
            "SEARCH(u.title, 'a OR b')",
            "RECORD_ID(f) = '%s/unit/1'".formatted(drawPeer()));
    return choices
        .drawOne(
            "SELECT u.title, u.year FROM unit u, unit f WHERE WITHIN(u, f) AND %s",
            "SELECT RECORD_ID(u), f.title FROM unit u JOIN unit f ON WITHIN(u, f) WHERE %s",
            "SELECT u.title, f.year FROM unit u, unit f WHERE WITHIN(u, f) AND %s ORDER BY 1, 2 LIMIT 3",
            "SELECT f.title, COUNT(u.*) FROM unit u, unit f WHERE WITHIN(u, f) AND %s GROUP BY 1",
            "SELECT u.title, g.title FROM unit u, unit f, unit g WHERE WITHIN(u, f) AND WITHIN(f, g) AND %s")
        .formatted(condition);
  }

  private String drawTitle() {
    return choices.drawOne("'a'", "'b'", "'c'", "'d'");
  }

  private String drawPeer() {
    return "p" + choices.drawBetween(0, peerCount - 1);
  }
}
