package org.peerquery.conformance;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.peerquery.reference.CaseFile;

/**
 * Draws a chain of peers that store letters with repeated shelfmarks, and of mappings that convert
 * their keys without loss. The last peer may map back into an earlier one. Used once.
 */
final class RandomKeyChain {
  private static final int MAX_HOP_COUNT = 6;
  private static final int MAX_CYCLE_LENGTH = 3;
  private static final String NETWORK_SCOPE = "SET JOIN SCOPE NETWORK";

  private enum KeyForm {
    /** One row for each letter. */
    FLAT,
    SURROGATE,
    DECLARED,
    /** The child columns have another name and no foreign key. */
    UNDECLARED,
    COMPOSITE
  }

  /** A layout. Without {@code hasNoteTable}, a letter's note is the column {@code unit.body}. */
  private record Peer(String name, KeyForm form, boolean hasNoteTable) {}

  private final int seed;
  private final Random random;
  private final SortedMap<String, CaseFile.Peer> caseFilePeers = new TreeMap<>();
  private final SortedMap<String, String> mappings = new TreeMap<>();
  private final List<List<Object>> letters = new ArrayList<>();

  /**
   * Whether the mapping that is drawn next is on the cycle, so its functions must be reversible.
   */
  private boolean isOnCycle;

  RandomKeyChain(int seed) {
    this.seed = seed;
    random = new Random(seed * 0x9E3779B97F4A7C15L);
  }

  CaseFile drawCase() {
    int hopCount = 2 + random.nextInt(MAX_HOP_COUNT - 1);
    boolean hasCycle = random.nextInt(3) == 0;
    int cycleStart =
        hasCycle ? Math.max(1, hopCount - 1 - random.nextInt(MAX_CYCLE_LENGTH - 1)) : hopCount;
    List<Peer> peers = new ArrayList<>(List.of(addPeer("p0", KeyForm.FLAT)));
    List<Integer> letterCounts = new ArrayList<>(List.of(letters.size()));
    for (int index = 1; index <= hopCount; index++) {
      peers.add(
          addPeer("p" + index, KeyForm.values()[1 + random.nextInt(KeyForm.values().length - 1)]));
      letterCounts.add(letters.size());
      isOnCycle = index > cycleStart;
      addMapping(peers.get(index - 1), peers.get(index));
    }
    if (hasCycle) {
      addMapping(peers.getLast(), peers.get(cycleStart));
    }
    isOnCycle = false;
    List<CaseFile.CaseQuery> queries = new ArrayList<>();
    for (int index = 1; index <= hopCount; index++) {
      int letterCount = index >= cycleStart ? letters.size() : letterCounts.get(index);
      queries.add(drawQuery(peers.get(index), letters.subList(0, letterCount)));
    }
    return new CaseFile("chain" + seed, null, caseFilePeers, mappings, queries);
  }

  private String drawOne(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private Peer addPeer(String name, KeyForm form) {
    Peer peer = new Peer(name, form, form != KeyForm.FLAT && random.nextBoolean());
    StringJoiner sql = new StringJoiner(";\n");
    sql.add("CREATE TABLE role (id INTEGER PRIMARY KEY, label TEXT)");
    sql.add("INSERT INTO role VALUES (1, 'sender')");
    addTables(sql, peer);
    boolean allowsRepeats = form == KeyForm.FLAT || form == KeyForm.SURROGATE;
    for (String code : allowsRepeats ? List.of("A/7", "A/7", "A/8") : List.of("A/7", "B/7")) {
      addLetter(sql, peer, code);
    }
    String scopedColumns =
        switch (form) {
          case FLAT, SURROGATE -> "";
          case DECLARED, UNDECLARED -> "unit.code";
          case COMPOSITE -> drawOne("unit.fonds", "unit.num", "unit.fonds, unit.num");
        };
    caseFilePeers.put(
        name,
        new CaseFile.Peer(
            sql.toString(),
            "tables: all\ncode_tables: [role]\npeer_scoped: [" + scopedColumns + "]\n"));
    return peer;
  }

  private void addTables(StringJoiner sql, Peer peer) {
    String key = drawOne("fonds, num", "num, fonds");
    String unitColumns =
        switch (peer.form()) {
          case FLAT -> "code TEXT, %s, name TEXT";
          case SURROGATE -> "id INTEGER PRIMARY KEY, code TEXT, %s";
          case DECLARED, UNDECLARED -> "code TEXT PRIMARY KEY, %s";
          case COMPOSITE -> "fonds TEXT, num TEXT, %s, PRIMARY KEY (" + key + ")";
        };
    String childColumns =
        switch (peer.form()) {
          case FLAT, SURROGATE -> "unit_id INTEGER REFERENCES unit, %s";
          case DECLARED -> "code TEXT REFERENCES unit, %s";
          case UNDECLARED -> "mark TEXT, %s";
          case COMPOSITE ->
              "fonds TEXT, num TEXT, %s, FOREIGN KEY (" + key + ") REFERENCES unit (" + key + ")";
        };
    String unitValues = peer.hasNoteTable() ? "title TEXT" : "title TEXT, body TEXT";
    sql.add("CREATE TABLE unit (" + unitColumns.formatted(unitValues) + ")");
    if (peer.form() != KeyForm.FLAT) {
      sql.add("CREATE TABLE party (" + childColumns.formatted("name TEXT") + ")");
    }
    if (peer.hasNoteTable()) {
      sql.add("CREATE TABLE note (" + childColumns.formatted("body TEXT") + ")");
    }
  }

  private void addLetter(StringJoiner sql, Peer peer, String code) {
    int id = letters.size();
    letters.add(List.of("Title " + id, "Sender " + id, "Note " + id));
    String key =
        switch (peer.form()) {
          case SURROGATE -> String.valueOf(id);
          case COMPOSITE -> "'" + code.replace("/", "', '") + "'";
          case FLAT, DECLARED, UNDECLARED -> "'" + code + "'";
        };
    String unitCells = key + (peer.form() == KeyForm.SURROGATE ? ", '" + code + "'" : "");
    unitCells += ", 'Title " + id + "'";
    if (peer.hasNoteTable()) {
      sql.add("INSERT INTO note VALUES (%s, 'Note %d')".formatted(key, id));
    } else {
      unitCells += ", 'Note " + id + "'";
    }
    if (peer.form() == KeyForm.FLAT) {
      unitCells += ", 'Sender " + id + "'";
    } else {
      sql.add("INSERT INTO party VALUES (%s, 'Sender %d')".formatted(key, id));
    }
    sql.add("INSERT INTO unit VALUES (" + unitCells + ")");
  }

  private CaseFile.CaseQuery drawQuery(Peer peer, List<List<Object>> expectedRows) {
    String sql =
        "SELECT u.title, p.name, %s.body FROM unit u %s party p ON %s"
            .formatted(
                peer.hasNoteTable() ? "n" : "u", drawOne("JOIN", "LEFT JOIN"), drawJoin(peer, "p"));
    if (peer.hasNoteTable()) {
      sql += " JOIN note n ON " + drawJoin(peer, "n");
    }
    return new CaseFile.CaseQuery(
        peer.name(), sql, List.of(), List.copyOf(expectedRows), null, null);
  }

  /** Returns the condition that joins the child row {@code alias} to its letter {@code u}. */
  private String drawJoin(Peer peer, String alias) {
    return switch (peer.form()) {
      case FLAT, SURROGATE -> alias + ".unit_id = u.id";
      case DECLARED -> drawSpelling(alias + ".code") + " = u.code";
      case UNDECLARED -> drawSpelling(alias + ".mark") + " = u.code";
      case COMPOSITE -> drawSpelling(alias + ".fonds") + " = u.fonds AND " + alias + ".num = u.num";
    };
  }

  /** Returns an expression that has the value of {@code text} in all rows of the chain. */
  private String drawSpelling(String text) {
    String template =
        isOnCycle
            ? drawOne("%s", "%s", "NULLIF(%s, '')")
            : drawOne("%s", "%s", "%s", "TRIM(%s)", "NULLIF(%s, '')", "REPLACE(%s, '#', '')");
    return template.formatted(text);
  }

  /** Returns the template of the cells that a row of {@code target} gets for a shelfmark. */
  private String drawKeyCells(Peer target) {
    String parsed = "PARSE_TEXT('{}/{}', %1$s, 1), PARSE_TEXT('{}/{}', %1$s, 2)";
    return switch (target.form()) {
      case FLAT, SURROGATE -> "MAKE_KEY('letter', %1$s)";
      case DECLARED, UNDECLARED -> "%1$s";
      case COMPOSITE ->
          isOnCycle
              ? parsed
              : drawOne(
                  parsed,
                  "SPLIT_PART(%1$s, '/', 1), SPLIT_PART(%1$s, '/', 2)",
                  "SUBSTR(%1$s, 1, 1), SUBSTR(%1$s, 3)");
    };
  }

  /** Returns a function from the alias of a row of {@code source} to its converted shelfmark. */
  private UnaryOperator<String> drawConversion(Peer source) {
    String conversion =
        isOnCycle ? "%s" : drawOne("%s", "%s", "UPPER(%s)", "LOWER(%s)", "SUBSTR(%s, 1, 9)");
    String formatted = "FORMAT_TEXT('{}/{}', %1$s.fonds, %1$s.num)";
    String concatenation =
        isOnCycle ? formatted : drawOne(formatted, "%1$s.fonds || '/' || %1$s.num");
    return alias ->
        drawSpelling(
            conversion.formatted(
                source.form() == KeyForm.COMPOSITE
                    ? concatenation.formatted(alias)
                    : alias
                        + (source.form() == KeyForm.UNDECLARED && !alias.equals("u")
                            ? ".mark"
                            : ".code")));
  }

  private void addMapping(Peer source, Peer target) {
    boolean isFlat = source.form() == KeyForm.FLAT;
    boolean readsOnlyUnitKeys =
        isFlat || source.form() == KeyForm.SURROGATE || random.nextInt(4) == 0;
    UnaryOperator<String> convertCode = drawConversion(source);
    String keyCells = drawKeyCells(target);
    // The rules that split one source row must use one expression.
    String unitCode = convertCode.apply("u");
    String unitKey = keyCells.formatted(unitCode);
    String units = source.name() + ".unit u";
    String unitCells = unitKey + (target.form() == KeyForm.SURROGATE ? ", " + unitCode : "");
    StringJoiner sql = new StringJoiner(";\n", "", ";\n");
    if (random.nextInt(3) == 0) {
      sql.add(NETWORK_SCOPE);
    }
    if (readsOnlyUnitKeys) {
      sql.add("SET KEYS BY ROW");
    }
    String insert = "INSERT INTO " + target.name() + ".%s SELECT %s, %s FROM %s";
    if (target.hasNoteTable()) {
      sql.add(insert.formatted("unit", unitCells, "u.title", units));
    } else if (source.hasNoteTable()) {
      sql.add(insert.formatted("unit", unitCells, "u.title, n.body", joinChild(source, "note")));
    } else {
      sql.add(insert.formatted("unit", unitCells, "u.title, u.body", units));
    }
    for (String child : target.hasNoteTable() ? List.of("party", "note") : List.of("party")) {
      String alias = child.substring(0, 1);
      String column = child.equals("party") ? ".name" : ".body";
      if (child.equals("party") ? isFlat : !source.hasNoteTable()) {
        sql.add(insert.formatted(child, unitKey, "u" + column, units));
      } else if (readsOnlyUnitKeys) {
        sql.add(insert.formatted(child, unitKey, alias + column, joinChild(source, child)));
      } else {
        String childKey = keyCells.formatted(convertCode.apply(alias));
        String children = source.name() + "." + child + " " + alias;
        sql.add(insert.formatted(child, childKey, alias + column, children));
      }
    }
    if (random.nextInt(4) == 0) {
      sql.add(
          "INSERT INTO %s.role (label) SELECT label FROM %s.role"
              .formatted(target.name(), source.name()));
    }
    mappings.put(source.name() + "_to_" + target.name(), sql.toString());
  }

  /** Returns the join of {@code unit u} with {@code child}, whose alias is its first letter. */
  private String joinChild(Peer source, String child) {
    String alias = child.substring(0, 1);
    return "%1$s.unit u JOIN %1$s.%2$s %3$s ON %4$s"
        .formatted(source.name(), child, alias, drawJoin(source, alias));
  }
}
