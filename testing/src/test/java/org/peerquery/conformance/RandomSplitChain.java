package org.peerquery.conformance;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.peerquery.reference.CaseFile;

/**
 * Draws a chain of peers whose mappings split and join letters, and link the notes by their foreign
 * keys. Relayed letters repeat or lack the primary key. The expected rows are the stored facts.
 * Used once.
 */
final class RandomSplitChain {
  private static final int MAX_HOP_COUNT = 5;

  private enum KeyForm {
    /** No key and no notes. Two letters share a box. */
    SHEET,
    SURROGATE,
    NATURAL,
    /** A unique column that is not the primary key. */
    REFERENCED,
    /** A {@code records} entry instead of a primary key. */
    RECORDS,
    COMPOSITE
  }

  /** Without {@code hasPartyTable}, a letter's sender is the column {@code unit.name}. */
  private record Peer(String name, KeyForm form, boolean hasPartyTable, boolean isScoped) {}

  private final int seed;
  private final Random random;
  private final SortedMap<String, CaseFile.Peer> caseFilePeers = new TreeMap<>();
  private final SortedMap<String, String> mappings = new TreeMap<>();
  private final List<List<Object>> titlesWithSenders = new ArrayList<>();
  private final List<List<Object>> titlesWithSendersAndNotes = new ArrayList<>();

  /** The sender and note of each letter, and of a reference to a letter that is not stored. */
  private final List<List<Object>> sendersWithNotes = new ArrayList<>();

  RandomSplitChain(int seed) {
    this.seed = seed;
    random = new Random(seed * 0x9E3779B97F4A7C15L);
  }

  CaseFile drawCase() {
    List<CaseFile.CaseQuery> queries = new ArrayList<>();
    Peer source = addPeer(new Peer("p0", KeyForm.SHEET, false, false));
    int hopCount = 2 + random.nextInt(MAX_HOP_COUNT - 1);
    for (int index = 1; index <= hopCount; index++) {
      KeyForm form =
          index == hopCount
              ? KeyForm.SURROGATE
              : KeyForm.values()[1 + random.nextInt(KeyForm.values().length - 1)];
      Peer target =
          new Peer(
              "p" + index, form, index == hopCount || random.nextBoolean(), random.nextBoolean());
      addMapping(source, target, index);
      source = addPeer(target);
      // A query joins an unscoped natural key by value.
      if (target.hasPartyTable() && (form == KeyForm.SURROGATE || target.isScoped())) {
        addQueries(queries, target);
      }
    }
    return new CaseFile("split" + seed, null, caseFilePeers, mappings, queries);
  }

  private static List<String> listKeyColumns(Peer peer) {
    return switch (peer.form()) {
      case SURROGATE -> List.of("unit_id");
      case SHEET, NATURAL, REFERENCED, RECORDS -> List.of("code");
      case COMPOSITE -> List.of("fonds", "num");
    };
  }

  private Peer addPeer(Peer peer) {
    String key = String.join(", ", listKeyColumns(peer));
    String keyDefinitions =
        peer.form() == KeyForm.SURROGATE ? "unit_id INTEGER" : key.replace(",", " TEXT,") + " TEXT";
    String constraint =
        switch (peer.form()) {
          case SHEET, RECORDS -> "";
          case REFERENCED -> ", UNIQUE (code)";
          case SURROGATE, NATURAL, COMPOSITE -> ", PRIMARY KEY (" + key + ")";
        };
    StringJoiner sql = new StringJoiner(";\n");
    sql.add(
        "CREATE TABLE unit (%s, box TEXT, title TEXT%s%s)"
            .formatted(keyDefinitions, peer.hasPartyTable() ? "" : ", name TEXT", constraint));
    String child = "CREATE TABLE %s (%s, %s TEXT, FOREIGN KEY (%4$s) REFERENCES unit (%4$s))";
    if (peer.form() != KeyForm.SHEET) {
      sql.add(child.formatted("note", keyDefinitions, "body", key));
    }
    if (peer.hasPartyTable()) {
      sql.add(child.formatted("party", keyDefinitions, "name", key));
    }
    for (int number : peer.form() == KeyForm.SHEET ? List.of(7, 7, 8) : List.of(7, 8)) {
      addLetter(sql, peer, number);
    }
    if (peer.hasPartyTable() && peer.form() == KeyForm.SURROGATE) {
      sql.add("INSERT INTO party VALUES (99, 'Orphan %s')".formatted(peer.name()));
      sql.add("INSERT INTO note VALUES (99, 'Lost')");
      sendersWithNotes.add(List.of("Orphan " + peer.name(), "Lost"));
    }
    String config = "tables: all\n";
    if (peer.form() != KeyForm.SURROGATE && peer.form() != KeyForm.SHEET) {
      config +=
          "%s: [unit.%s]\n"
              .formatted(peer.isScoped() ? "peer_scoped" : "shared", key.replace(", ", ", unit."));
    }
    if (peer.form() == KeyForm.RECORDS) {
      config += "records: {unit: code}\n";
    }
    caseFilePeers.put(peer.name(), new CaseFile.Peer(sql.toString(), config));
    return peer;
  }

  private void addLetter(StringJoiner sql, Peer peer, int number) {
    int id = titlesWithSenders.size();
    String key =
        switch (peer.form()) {
          case SURROGATE -> String.valueOf(number);
          case SHEET, NATURAL, REFERENCED, RECORDS -> "'A/" + number + "'";
          case COMPOSITE -> "'A', '" + number + "'";
        };
    sql.add(
        "INSERT INTO unit VALUES (%s, 'A/%d', 'Title %d'%s)"
            .formatted(key, number, id, peer.hasPartyTable() ? "" : ", 'Sender " + id + "'"));
    if (peer.hasPartyTable()) {
      sql.add("INSERT INTO party VALUES (%s, 'Sender %d')".formatted(key, id));
    }
    titlesWithSenders.add(List.of("Title " + id, "Sender " + id));
    if (peer.form() != KeyForm.SHEET) {
      sql.add("INSERT INTO note VALUES (%s, 'Note %d')".formatted(key, id));
      titlesWithSendersAndNotes.add(List.of("Title " + id, "Sender " + id, "Note " + id));
      sendersWithNotes.add(List.of("Sender " + id, "Note " + id));
    }
  }

  private static String formatJoin(Peer peer, String left, String right) {
    return String.join(
        " AND ",
        listKeyColumns(peer).stream()
            .map(column -> "%1$s.%3$s = %2$s.%3$s".formatted(left, right, column))
            .toList());
  }

  private void addQueries(List<CaseFile.CaseQuery> queries, Peer peer) {
    String parties = " JOIN party p ON " + formatJoin(peer, "p", "u");
    String notes = " JOIN note n ON " + formatJoin(peer, "n", "p");
    queries.add(
        createQuery(peer, "SELECT u.title, p.name FROM unit u" + parties, titlesWithSenders));
    queries.add(
        createQuery(
            peer,
            "SELECT u.title, p.name, n.body FROM unit u" + parties + notes,
            titlesWithSendersAndNotes));
    queries.add(createQuery(peer, "SELECT p.name, n.body FROM party p" + notes, sendersWithNotes));
  }

  private static CaseFile.CaseQuery createQuery(Peer peer, String sql, List<List<Object>> rows) {
    return new CaseFile.CaseQuery(peer.name(), sql, List.of(), List.copyOf(rows), null, null);
  }

  /** Returns the key cells in {@code target} for the row {@code alias} of {@code source}. */
  private static String formatKey(Peer source, Peer target, String alias) {
    String cells =
        String.join(
            ", ", listKeyColumns(source).stream().map(column -> alias + "." + column).toList());
    if (target.form() == KeyForm.SURROGATE) {
      return "MAKE_KEY('unit', " + cells + ")";
    }
    if (source.form() == KeyForm.COMPOSITE) {
      return target.form() == KeyForm.COMPOSITE ? cells : "FORMAT_TEXT('{}/{}', " + cells + ")";
    }
    String code = source.form() == KeyForm.SURROGATE ? "u.box" : cells;
    return target.form() == KeyForm.COMPOSITE
        ? "PARSE_TEXT('{}/{}', %1$s, 1), PARSE_TEXT('{}/{}', %1$s, 2)".formatted(code)
        : code;
  }

  private void addMapping(Peer source, Peer target, int hopIndex) {
    // A natural key for a child row of a surrogate layout comes from the box of its letter.
    boolean joinsChildren =
        source.form() == KeyForm.SURROGATE && target.form() != KeyForm.SURROGATE;
    if (joinsChildren || !target.hasPartyTable()) {
      sendersWithNotes.removeIf(row -> row.contains("Lost"));
    }
    String insert = "INSERT INTO " + target.name() + ".%s SELECT %s, %s FROM %s;\n";
    String units = source.name() + ".unit u";
    String parties = source.name() + ".party p";
    String notes = source.name() + ".note n";
    String joinedParties = units + " JOIN " + parties + " ON " + formatJoin(source, "p", "u");
    String unitKey = formatKey(source, target, "u");
    List<String> rules = new ArrayList<>();
    if (!target.hasPartyTable()) {
      boolean omitsKey =
          source.form() == KeyForm.SHEET
              && target.form() == KeyForm.SURROGATE
              && random.nextBoolean();
      rules.add(
          insert.formatted(
              "unit",
              omitsKey ? "NULL" : unitKey,
              "u.box, u.title, " + (source.hasPartyTable() ? "p.name" : "u.name"),
              source.hasPartyTable() ? joinedParties : units));
    } else {
      rules.add(insert.formatted("unit", unitKey, "u.box, u.title", units));
      rules.add(
          !source.hasPartyTable()
              ? insert.formatted("party", unitKey, "u.name", units)
              : joinsChildren
                  ? insert.formatted("party", unitKey, "p.name", joinedParties)
                  : insert.formatted("party", formatKey(source, target, "p"), "p.name", parties));
    }
    if (source.form() != KeyForm.SHEET) {
      rules.add(
          joinsChildren
              ? insert.formatted(
                  "note",
                  unitKey,
                  "n.body",
                  units + " JOIN " + notes + " ON " + formatJoin(source, "n", "u"))
              : insert.formatted("note", formatKey(source, target, "n"), "n.body", notes));
    }
    Collections.shuffle(rules, random);
    // Without SET KEYS, rows with one value in a records entry are one record.
    boolean isByRow =
        source.form() == KeyForm.SHEET
            || joinsChildren
            || random.nextBoolean()
            || (source.form() == KeyForm.RECORDS && hopIndex > 2);
    mappings.put(
        source.name() + "_to_" + target.name(),
        (isByRow ? "SET KEYS BY ROW;\n" : "") + String.join("", rules));
  }
}
