package org.peerquery.conformance;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The keys, references, records, defaults and code tables in a random peer's peer.yaml. */
final class RandomDeclarations {
  /**
   * Whether random networks have these declarations and {@code SET KEYS}. It is off until the
   * planner implements them, and changes the network of every seed.
   */
  static final boolean IS_ENABLED =
      Boolean.parseBoolean(System.getProperty("usesDeclarations", "true"));

  private final Choices choices;
  private final List<RandomTable> tables;
  private final PeerSettings settings = new PeerSettings();
  private final Set<String> codeTables = new HashSet<>();
  private final Map<String, Attribute> uniqueAttributes = new HashMap<>();

  /** Each referencing column, as {@code table.column}, with the table that it references. */
  private final Map<String, String> references = new HashMap<>();

  /** The attributes that are a key of some table, which rules out cycles of references. */
  private final Set<Attribute> keyAttributes = new HashSet<>();

  RandomDeclarations(Choices choices, List<RandomTable> tables) {
    this.choices = choices;
    this.tables = tables;
    if (IS_ENABLED && choices.drawChance(85)) {
      for (RandomTable table : tables.subList(1, tables.size())) {
        if (choices.drawChance(15)) {
          codeTables.add(table.name());
          settings.addEntry("code_tables", table.name());
        }
      }
      tables.forEach(this::declareTable);
    }
  }

  String formatYaml() {
    return settings.formatYaml();
  }

  /** Returns the column whose stored values must be unique, since it is a key. */
  @Nullable Attribute getUniqueAttribute(RandomTable table) {
    return uniqueAttributes.get(table.name());
  }

  /** A parent with two spellings of a referenced value would make the peer withhold its child. */
  boolean mayIgnoreCase(RandomTable table, Attribute attribute) {
    return attribute == getUniqueAttribute(table)
        || tables.stream()
            .map(child -> references.get(child.name() + "." + attribute.getColumnName()))
            .noneMatch(table.name()::equals);
  }

  /** Returns whether the local {@code column} accepts literals. */
  boolean referencesCodeTable(RandomTable table, String column) {
    return codeTables.contains(references.get(table.name() + "." + column));
  }

  private void declareTable(RandomTable table) {
    String recordColumn = null;
    for (RandomTable parent : tables) {
      String column = parent.name() + "_id";
      if (table.keyColumns().containsKey(column)
          && parent.keyColumns().containsKey("id")
          && choices.drawChance(70)) {
        addReference(table, column, parent, "id");
        recordColumn = choices.drawChance(25) ? column : recordColumn;
      }
    }
    for (Attribute attribute : choices.drawSome(table.attributes(), 1)) {
      if (choices.drawChance(55) && keyAttributes.add(attribute)) {
        boolean isRecordKey = choices.drawChance(35);
        recordColumn = isRecordKey ? attribute.getColumnName() : recordColumn;
        declareNaturalKey(table, attribute, isRecordKey);
      }
    }
    if (recordColumn != null) {
      settings.addEntry("records", table.name() + ": " + recordColumn);
    }
    for (Attribute attribute : table.attributes()) {
      if (choices.drawChance(15)) {
        settings.addEntry(
            "defaults",
            "%s.%s: %s"
                .formatted(
                    table.name(), attribute.getColumnName(), choices.drawOne(attribute.literals)));
      }
    }
  }

  /** A key that is neither a primary key nor a record key is natural only if it is referenced. */
  private void declareNaturalKey(RandomTable table, Attribute attribute, boolean isRecordKey) {
    String column = attribute.getColumnName();
    boolean isNaturalKey = isRecordKey;
    if (!isRecordKey) {
      uniqueAttributes.put(table.name(), attribute);
      if (!table.keyColumns().containsKey("id")) {
        settings.addEntry("primary_keys", table.name() + ": " + column);
        isNaturalKey = true;
      }
    }
    for (RandomTable child : tables) {
      if (!child.equals(table)
          && child.attributes().contains(attribute)
          && choices.drawChance(75)) {
        addReference(child, column, table, column);
        isNaturalKey = true;
      }
    }
    boolean isScoped = isNaturalKey && !codeTables.contains(table.name()) && choices.drawChance(35);
    settings.addEntry(isScoped ? "peer_scoped" : "shared", table.name() + "." + column);
  }

  private void addReference(RandomTable table, String column, RandomTable parent, String key) {
    references.put(table.name() + "." + column, parent.name());
    settings.addEntry(
        "references", "%s.%s: %s.%s".formatted(table.name(), column, parent.name(), key));
  }
}
