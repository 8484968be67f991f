package org.peerquery.registry.voter;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.peerquery.reference.CaseFile;

/**
 * A random acyclic network whose mappings are defined by meaning, whatever the columns are called.
 * It computes the expected rows without any code of the product.
 */
final class MeaningModel {
  private static final List<String> PEERS = List.of("a", "b", "c", "d", "e");

  /** {@code columns} names the title, the year of writing and the year of acquisition. */
  private record Member(List<String> columns, boolean hasDiaryCode, boolean isOpenByDefault) {}

  private record Meaning(
      String source, String target, int minYear, boolean swapsYears, boolean isNetworkScoped) {}

  private record Item(String origin, String title, long written, long acquired, String code) {}

  private final Random random;
  private final Map<String, Member> members = new TreeMap<>();
  private final Map<String, Meaning> meanings = new TreeMap<>();
  private int renameCount;

  MeaningModel(Random random) {
    this.random = random;
    for (int index = 0; index < PEERS.size(); index++) {
      String peer = PEERS.get(index);
      members.put(
          peer, new Member(List.of("title", "written", "acquired"), random.nextBoolean(), true));
      if (index > 0) {
        for (String source : List.of(PEERS.get(index - 1), PEERS.get(random.nextInt(index)))) {
          meanings.put(source + "_to_" + peer, new Meaning(source, peer, 0, false, false));
        }
      }
    }
  }

  List<String> listPeers() {
    return PEERS;
  }

  List<String> listMappings() {
    return List.copyOf(meanings.keySet());
  }

  String getTarget(String mapping) {
    return meanings.get(mapping).target();
  }

  /** Renames a column of the returned peer. Another column may take over its name. */
  String renameColumns() {
    String peer = PEERS.get(random.nextInt(PEERS.size()));
    Member member = members.get(peer);
    List<String> columns = new ArrayList<>(member.columns());
    int index = random.nextInt(columns.size());
    String freedName = columns.set(index, "column_" + renameCount++);
    if (index > 0 && random.nextBoolean()) {
      columns.set(3 - index, freedName);
    }
    members.put(peer, new Member(columns, member.hasDiaryCode(), member.isOpenByDefault()));
    return peer;
  }

  /** Changes the code rows or the default of the returned peer. */
  String changeDeclaration() {
    String peer = PEERS.get(random.nextInt(PEERS.size()));
    Member member = members.get(peer);
    boolean changesCodes = random.nextInt(3) > 0;
    members.put(
        peer,
        new Member(
            member.columns(),
            member.hasDiaryCode() != changesCodes,
            member.isOpenByDefault() == changesCodes));
    return peer;
  }

  /** Changes the filter, the copied columns or the scope of the returned mapping. */
  String changeMeaning() {
    String name = listMappings().get(random.nextInt(meanings.size()));
    Meaning old = meanings.get(name);
    int change = random.nextInt(5);
    meanings.put(
        name,
        new Meaning(
            old.source(),
            old.target(),
            change < 2 ? 1801 - old.minYear() : old.minYear(),
            old.swapsYears() != (change == 2 || change == 3),
            old.isNetworkScoped() != (change == 4)));
    return name;
  }

  CaseFile.Peer createPeer(String peer) {
    Member member = members.get(peer);
    StringBuilder sql =
        new StringBuilder(
            """
            CREATE TABLE item (%s TEXT, %s INTEGER, %s INTEGER, code TEXT, access TEXT);
            CREATE TABLE kind (code TEXT); INSERT INTO kind VALUES ('L');
            """
                .formatted(member.columns().toArray()));
    if (member.hasDiaryCode()) {
      sql.append("INSERT INTO kind VALUES ('D');");
    }
    for (Item item : listStoredItems(peer)) {
      sql.append(
          "INSERT INTO item VALUES ('%s', %d, %d, '%s', 'open');"
              .formatted(item.title(), item.written(), item.acquired(), item.code()));
    }
    return new CaseFile.Peer(
        sql.toString(),
        "tables: all\ncode_tables: [kind]\ndefaults: {item.access: %s}"
            .formatted(member.isOpenByDefault() ? "open" : "closed"));
  }

  String formatMapping(String name) {
    Meaning meaning = meanings.get(name);
    List<String> columns = members.get(meaning.source()).columns();
    return """
        %sINSERT INTO %s.item (%s, code) SELECT i.%s, i.%s, i.%s, i.code
        FROM %s.item i JOIN %s.kind k ON k.code = i.code WHERE i.access = 'open' AND i.%s >= %d
        """
        .formatted(
            meaning.isNetworkScoped() ? "SET JOIN SCOPE NETWORK; " : "",
            meaning.target(),
            String.join(", ", members.get(meaning.target()).columns()),
            columns.get(0),
            columns.get(meaning.swapsYears() ? 2 : 1),
            columns.get(meaning.swapsYears() ? 1 : 2),
            meaning.source(),
            meaning.source(),
            columns.get(1),
            meaning.minYear());
  }

  String formatQuery(String peer) {
    return "SELECT %s FROM item".formatted(String.join(", ", members.get(peer).columns()));
  }

  /** Lists the rows of {@link #formatQuery}, except those stored at {@code excludedOrigins}. */
  List<List<Object>> listRows(String peer, Set<String> excludedOrigins) {
    return collectItems(peer).stream()
        .filter(item -> !excludedOrigins.contains(item.origin()))
        .map(item -> List.<Object>of(item.title(), item.written(), item.acquired()))
        .toList();
  }

  private Set<Item> collectItems(String peer) {
    Set<Item> items = new HashSet<>(listStoredItems(peer));
    for (Meaning meaning : meanings.values()) {
      Member source = members.get(meaning.source());
      for (Item item :
          meaning.target().equals(peer) ? collectItems(meaning.source()) : Set.<Item>of()) {
        if (item.written() >= meaning.minYear()
            && (item.code().equals("L") || source.hasDiaryCode())
            && (item.origin().equals(meaning.source()) || source.isOpenByDefault())) {
          items.add(
              meaning.swapsYears()
                  ? new Item(
                      item.origin(),
                      item.title(),
                      /* written= */ item.acquired(),
                      /* acquired= */ item.written(),
                      item.code())
                  : item);
        }
      }
    }
    return items;
  }

  private static List<Item> listStoredItems(String peer) {
    return List.of(
        new Item(peer, peer + " early letter", 1800, 1950, "L"),
        new Item(peer, peer + " late letter", 1801, 1951, "L"),
        new Item(peer, peer + " diary", 1802, 1952, "D"));
  }

  @Override
  public String toString() {
    return members + ", " + meanings.values();
  }
}
