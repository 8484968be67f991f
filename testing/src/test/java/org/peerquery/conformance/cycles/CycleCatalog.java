package org.peerquery.conformance.cycles;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.conformance.PeerSettings;
import org.peerquery.conformance.cycles.CyclePeer.Shape;
import org.peerquery.conformance.cycles.Encoding.Person;
import org.peerquery.reference.CaseFile;

/**
 * Writes a peer's database and peer.yaml. Two neighbours use the same shelfmarks and identifiers;
 * if all peers did, the wide queries' joins would be cubic in their number. The data have a
 * duplicate shelfmark, a letter with two senders, homonyms, and two names for one identifier, as
 * far as the layout can store them.
 */
final class CycleCatalog {
  static final List<Person> PERSONS =
      List.of(
          new Person("Georg Forster", "11", "m"),
          new Person("Therese Heyne", "22", "f"),
          new Person("George Forster", "11", "m"),
          new Person("Georg Forster", "33", "m"),
          new Person("Novalis", "44", null),
          new Person("Anna Amalia", null, "f"));

  /** {@code senders} and {@code recipients} are indexes into {@link #PERSONS}. */
  private record Letter(int id, String shelf, List<Integer> senders, List<Integer> recipients) {
    List<Integer> listParties(String role) {
      return role.equals("sender") ? senders : recipients;
    }
  }

  private static final List<Letter> LETTERS =
      List.of(
          new Letter(1, "B1", List.of(0), List.of(1)),
          new Letter(2, "B2", List.of(2), List.of(4)),
          new Letter(3, "B3", List.of(3, 1), List.of(5)),
          new Letter(4, "B1", List.of(1), List.of(0)),
          new Letter(5, "B5", List.of(0), List.of()));

  private static final int SUPPRESSED_LETTER_ID = 2;
  private static final int FIRST_PERSON_ID = 100;

  private final CyclePeer peer;
  private final StringBuilder script = new StringBuilder();
  private final PeerSettings settings = new PeerSettings();
  private final Map<String, List<String>> columnNames = new HashMap<>();

  private CycleCatalog(CyclePeer peer) {
    this.peer = peer;
  }

  static CaseFile.Peer createCatalog(CyclePeer peer) {
    CycleCatalog catalog = new CycleCatalog(peer);
    catalog.createTables();
    catalog.insertPersons();
    LETTERS.forEach(catalog::insertLetter);
    return new CaseFile.Peer(catalog.script.toString(), catalog.settings.formatYaml());
  }

  private void createTables() {
    if (peer.hasCodeTable()) {
      createTable("term", "id", "id INTEGER, label TEXT");
      settings.addEntry("code_tables", "term");
      for (String term : CyclePeer.TERMS) {
        insertRow("term", Map.of("id", peer.formatTerm(term), "label", formatLiteral(term)));
      }
    }
    String term = peer.getTermColumn() + (peer.hasCodeTable() ? " INTEGER term.id" : " TEXT");
    String person = definePersonColumns("");
    String suppressed = peer.hasFeature(Feature.DEFAULTS) ? ", suppressed INTEGER" : "";
    String letter = "shelf TEXT, title TEXT" + suppressed;
    String numberedLetter = "id INTEGER, " + letter;
    String record = "letter: shelf";
    switch (peer.shape()) {
      case FLAT ->
          createTable(
              "letter",
              "id",
              numberedLetter
                  + peer.roles().stream()
                      .map(role -> ", " + definePersonColumns(role + "_"))
                      .collect(joining()));
      case SHEET -> createTable("letter", "", letter + ", " + term + ", " + person);
      case COLUMNS -> {
        createTable("person", "id", "id INTEGER, " + person);
        createTable("letter", "id", numberedLetter + defineRoleColumns("_id INTEGER person.id"));
      }
      case JUNCTION -> {
        createTable("letter", "id", numberedLetter);
        createTable("person", "id", "id INTEGER, " + person);
        createTable(
            "link", "", "letter_id INTEGER letter.id, person_id INTEGER person.id, " + term);
        record = "link: letter_id";
      }
      case EAV -> {
        createTable("item", "id", "id INTEGER, kind TEXT" + suppressed);
        createTable(
            "val",
            "",
            "item_id INTEGER item.id, " + term + ", txt TEXT, num BIGINT, ref_id INTEGER item.id");
        record = "val: item_id";
      }
      case SHELFMARK -> {
        createTable("letter", "shelf", letter);
        createTable("person", "id", "id INTEGER, shelf TEXT letter.shelf, " + term + ", " + person);
        record = "person: shelf";
      }
      case AUTHORITY -> {
        createTable("person", "gnd", person);
        createTable(
            "letter",
            "id",
            numberedLetter + defineRoleColumns("_gnd " + getType("gnd") + " person.gnd"));
        settings.addEntry("shared", "person.gnd");
      }
    }
    boolean isScoped = peer.hasFeature(Feature.PEER_SCOPED);
    if (peer.shape() == Shape.SHELFMARK) {
      boolean isNaturalKey = !peer.hasFeature(Feature.UNDECLARED_PRIMARY_KEYS);
      settings.addEntry(isScoped && isNaturalKey ? "peer_scoped" : "shared", "letter.shelf");
    }
    if (peer.hasFeature(Feature.RECORDS)) {
      settings.addEntry("records", record);
      if (isScoped && record.equals("letter: shelf")) {
        settings.addEntry("peer_scoped", "letter.shelf");
      }
    }
    if (!suppressed.isEmpty()) {
      settings.addEntry(
          "defaults", (peer.shape() == Shape.EAV ? "item" : "letter") + ".suppressed: 0");
    }
  }

  private String definePersonColumns(String prefix) {
    return peer.listPersonFields().stream()
        .map(field -> prefix + field + " " + getType(field))
        .collect(joining(", "));
  }

  private String defineRoleColumns(String suffix) {
    return peer.roles().stream().map(role -> ", " + role + suffix).collect(joining());
  }

  private String getType(String field) {
    return peer.isIntegerField(field) ? "BIGINT" : "TEXT";
  }

  /** Each of {@code columns} is a name, a type and optionally the column that it references. */
  private void createTable(String table, String primaryKey, String columns) {
    boolean usesYaml = peer.hasFeature(Feature.YAML_KEYS);
    List<String> definitions = new ArrayList<>();
    for (String column : columns.split(", ", -1)) {
      String[] words = column.split(" ", -1);
      String definition = words[0] + " " + words[1];
      if (words[0].equals(primaryKey) && !peer.hasFeature(Feature.UNDECLARED_PRIMARY_KEYS)) {
        if (usesYaml) {
          settings.addEntry("primary_keys", table + ": " + primaryKey);
        } else {
          definition += " PRIMARY KEY";
        }
      }
      // Only a column that references the code table accepts a literal.
      if (words.length > 2
          && (words[2].equals("term.id") || !peer.hasFeature(Feature.UNDECLARED_REFERENCES))) {
        if (usesYaml) {
          settings.addEntry("references", table + "." + words[0] + ": " + words[2]);
        } else {
          definition += " REFERENCES " + words[2].replace(".", " (") + ")";
        }
      }
      definitions.add(definition);
      columnNames.computeIfAbsent(table, _ -> new ArrayList<>()).add(words[0]);
    }
    script.append("CREATE TABLE %s (%s);\n".formatted(table, String.join(", ", definitions)));
  }

  private void insertPersons() {
    for (int index = 0; index < PERSONS.size(); index++) {
      Map<String, String> cells = encodePerson(index, "");
      String id = String.valueOf(FIRST_PERSON_ID + index);
      cells.put("id", id);
      switch (peer.shape()) {
        case COLUMNS, JUNCTION -> insertRow("person", cells);
        case AUTHORITY -> {
          String gnd = PERSONS.get(index).gnd();
          if (gnd != null && PERSONS.stream().map(Person::gnd).toList().indexOf(gnd) == index) {
            insertRow("person", cells);
          }
        }
        case EAV -> {
          insertRow("item", Map.of("id", id, "kind", "'person'"));
          for (String field : peer.listPersonFields()) {
            insertValue(id, field, peer.getValueColumn(field), cells.get(field));
          }
        }
        default -> {}
      }
    }
  }

  private void insertLetter(Letter letter) {
    String id = String.valueOf(letter.id());
    Map<String, String> cells = new HashMap<>();
    cells.put("id", id);
    cells.put("kind", "'letter'");
    cells.put(
        "shelf",
        formatLiteral(
            getValuePrefix() + (peer.shape() == Shape.SHELFMARK ? "B" + id : letter.shelf())));
    cells.put("title", formatLiteral("Letter " + peer.name() + id));
    cells.put("suppressed", letter.id() == SUPPRESSED_LETTER_ID ? "1" : "0");
    for (String role : peer.roles()) {
      // A layout with one column for each role keeps the first person.
      for (int index : letter.listParties(role).reversed()) {
        String personId = String.valueOf(FIRST_PERSON_ID + index);
        cells.putAll(encodePerson(index, role + "_"));
        cells.put(role + "_id", personId);
        Map<String, String> party = new HashMap<>(cells);
        party.putAll(encodePerson(index, ""));
        party.putAll(Map.of("id", id + index, "letter_id", id, "person_id", personId));
        party.put(peer.getTermColumn(), peer.formatTerm(role));
        switch (peer.shape()) {
          case SHEET -> insertRow("letter", party);
          case JUNCTION -> insertRow("link", party);
          case SHELFMARK -> insertRow("person", party);
          case EAV -> insertValue(id, role, "ref_id", personId);
          default -> {}
        }
      }
    }
    if (peer.shape() == Shape.EAV) {
      insertRow("item", cells);
      insertValue(id, "shelf", "txt", cells.get("shelf"));
      insertValue(id, "title", "txt", cells.get("title"));
    } else if (peer.shape() != Shape.SHEET) {
      insertRow("letter", cells);
    }
  }

  private Map<String, String> encodePerson(int index, String prefix) {
    Person original = PERSONS.get(index);
    Person person =
        new Person(
            original.name(),
            original.gnd() == null ? null : getValuePrefix() + original.gnd(),
            original.sex());
    Map<String, String> cells = new LinkedHashMap<>();
    for (String field : peer.listPersonFields()) {
      cells.put(prefix + field, formatLiteral(peer.encoding().encodeField(person, field)));
    }
    return cells;
  }

  private String getValuePrefix() {
    int pairIndex = (peer.name().charAt(0) - 'a') / 2;
    return pairIndex == 0 ? "" : String.valueOf(pairIndex);
  }

  private void insertValue(String itemId, String term, String column, String literal) {
    if (!literal.equals("NULL")) {
      insertRow(
          "val",
          Map.of("item_id", itemId, peer.getTermColumn(), peer.formatTerm(term), column, literal));
    }
  }

  /** Inserts those of {@code literals} for which {@code table} has a column. */
  private void insertRow(String table, Map<String, String> literals) {
    script.append(
        columnNames.get(table).stream()
            .map(column -> literals.getOrDefault(column, "NULL"))
            .collect(joining(", ", "INSERT INTO " + table + " VALUES (", ");\n")));
  }

  private static String formatLiteral(@Nullable Object value) {
    return value == null ? "NULL" : value instanceof String ? "'" + value + "'" : value.toString();
  }
}
