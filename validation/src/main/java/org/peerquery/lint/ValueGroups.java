package org.peerquery.lint;

import static org.peerquery.logic.Meaning.ADDRESSEE;
import static org.peerquery.logic.Meaning.AUTHORITY;
import static org.peerquery.logic.Meaning.CREATOR;
import static org.peerquery.logic.Meaning.FORENAME;
import static org.peerquery.logic.Meaning.PERSON;
import static org.peerquery.logic.Meaning.SURNAME;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.lint.NameMatcher.Reference;
import org.peerquery.lint.ValueGroup.Detail;
import org.peerquery.lint.ValueGroup.Facet;
import org.peerquery.lint.ValueGroup.Field;
import org.peerquery.lint.ValueGroup.LinkedTable;
import org.peerquery.logic.Meaning;
import org.peerquery.model.Column;
import org.peerquery.model.ColumnId;
import org.peerquery.model.EvaluationMeter;
import org.peerquery.model.Layout;
import org.peerquery.model.Row;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;

/** Finds the {@link ValueGroup}s of each table of one layout. */
final class ValueGroups {
  static final Set<Meaning> ROLES = Set.of(CREATOR, ADDRESSEE);

  private static final Set<Meaning> FACET_MEANINGS = Set.of(AUTHORITY, SURNAME, FORENAME);

  /** A wider table that no declaration or name makes a detail has records of its own. */
  private static final int MAX_UNDECLARED_DETAIL_COLUMNS = 5;

  private static final int MAX_UNSAMPLED_CODES = 100;

  /** MARC relator codes. */
  private static final Map<String, Meaning> RELATORS =
      Map.of("aut", CREATOR, "cre", CREATOR, "pht", CREATOR, "art", CREATOR, "rcp", ADDRESSEE);

  private final Layout layout;
  private final ColumnMeanings meanings;
  private final boolean isSource;
  private final IdentityHashMap<Table, List<ValueGroup>> groupsByTable = new IdentityHashMap<>();
  private final Set<String> detailNames = new HashSet<>();

  /** If {@code isSource}, the codes that no sampled row has get no group. */
  ValueGroups(Layout layout, ColumnMeanings meanings, boolean isSource) {
    this.isSource = isSource;
    this.layout = layout;
    this.meanings = meanings;
    layout.tables().forEach(table -> groupsByTable.put(table, listColumnGroups(table)));
    layout.tables().forEach(this::addDetailGroups);
  }

  List<ValueGroup> listGroups(Table table) {
    return Objects.requireNonNull(groupsByTable.get(table), table.name());
  }

  /** Returns whether {@code table} holds groups of another table. */
  boolean isDetail(Table table) {
    return detailNames.contains(table.name());
  }

  /** Returns the topics of the groups of {@code table}, or none if its rows are no records. */
  Set<Set<Meaning>> listRecordTopics(Table table) {
    Set<Meaning> tableMeanings = ColumnMeanings.guessTable(table);
    return table.isCodeTable()
            || !Set.of(Meaning.RECORD).containsAll(tableMeanings)
            || isDetail(table)
            || TablePairing.findOwnerReference(table) != null
        ? Set.of()
        : listGroups(table).stream()
            .map(ValueGroup::topic)
            .filter(topic -> !topic.isEmpty())
            .collect(Collectors.toSet());
  }

  /** Returns the group that has {@code column} of {@code table} as its field or its link. */
  @Nullable ValueGroup findColumnGroup(Table table, Column column) {
    return listGroups(table).stream()
        .filter(group -> group.hasColumn(column))
        .findFirst()
        .orElse(null);
  }

  private List<ValueGroup> listColumnGroups(Table table) {
    List<ValueGroup> groups = new ArrayList<>();
    Map<Set<Meaning>, List<Field>> inlineFields = new LinkedHashMap<>();
    for (Column column : sortByExtraWords(table)) {
      Set<Meaning> guess = guessColumn(table, column);
      Set<Meaning> topic = EnumSet.noneOf(Meaning.class);
      topic.addAll(guess);
      if (topic.removeAll(FACET_MEANINGS) && topic.isEmpty()) {
        topic.add(PERSON);
      }
      Reference linked = findLinkedTable(table, column);
      if (linked != null) {
        groups.add(
            new ValueGroup(
                topic.isEmpty() ? ColumnMeanings.guessTable(linked.table()) : topic,
                column.name(),
                null,
                null,
                column,
                listLinkedFields(linked)));
      } else if (!column.local() && !topic.isEmpty()) {
        inlineFields
            .computeIfAbsent(topic, _ -> new ArrayList<>())
            .add(new Field(findFacet(guess, Facet.VALUE), column, null));
      }
    }
    inlineFields.forEach(
        (topic, fields) ->
            groups.add(
                new ValueGroup(
                    topic, fields.getFirst().column().name(), null, null, null, fields)));
    return groups;
  }

  private void addDetailGroups(Table table) {
    Column reference = findRecordReference(table);
    if (reference == null) {
      return;
    }
    ColumnId keyId = layout.findReference(NameMatcher.locateColumn(layout, table, reference));
    if (keyId == null) {
      return;
    }
    Table record = layout.tables().get(keyId.tableIndex());
    String name = table.name().substring(getPrefixLength(table, record));
    Column codeColumn = findCodeColumn(table, reference);
    Map<Object, String> labels = codeColumn == null ? Map.of() : readLabels(table, codeColumn);
    Set<Meaning> topic = ColumnMeanings.guessLabel(name);
    Set<Meaning> entity = ColumnMeanings.guessTable(new Table(name, List.of()));
    Column link = null;
    List<Field> fields = listFields(table, null, codeColumn, reference);
    for (Column column : table.columns()) {
      Reference linked = column.equals(reference) ? null : findLinkedTable(table, column);
      // Further values make it a table of events or copies, unless it links persons.
      if (link == null
          && linked != null
          && isEntity(linked.table())
          && (fields.size() <= 1 || ColumnMeanings.guessTable(linked.table()).contains(PERSON))) {
        link = column;
        entity = ColumnMeanings.guessTable(linked.table());
        topic = findRole(column.name(), findRole(name, entity));
        fields = listLinkedFields(linked);
      }
    }
    boolean hasEntities = isEntity(entity);
    boolean hasAttributes =
        !hasEntities
            && codeColumn != null
            && (ColumnMeanings.isAttributeName(codeColumn.name())
                || (topic.isEmpty() && countTopics(labels) > 1));
    if (hasEntities && link == null) {
      topic = findRole(name, entity);
    } else if (hasAttributes) {
      topic = Set.of();
    } else if (!hasEntities) {
      if (codeColumn != null || fields.size() != 1) {
        return;
      }
      Set<Meaning> columnTopic = guessColumn(table, fields.getFirst().column());
      topic = topic.isEmpty() ? columnTopic : topic;
    }
    if (fields.isEmpty() || (topic.isEmpty() && !hasAttributes)) {
      return;
    }
    Detail detail =
        new Detail(table, reference, layout.getColumn(keyId), codeColumn, hasAttributes);
    List<ValueGroup> groups = listGroups(record);
    for (Map.Entry<Object, String> code : labels.entrySet()) {
      String label = code.getValue();
      Set<Meaning> codeTopic =
          hasAttributes
              ? ColumnMeanings.guessLabel(label)
              : entity.contains(PERSON) ? findRole(label, topic) : topic;
      groups.add(new ValueGroup(codeTopic, label, detail, code.getKey(), link, fields));
    }
    groups.add(new ValueGroup(topic, name, detail, null, link, fields));
    detailNames.add(table.name());
  }

  private static int getPrefixLength(Table table, Table record) {
    return table.name().startsWith(record.name() + "_") ? record.name().length() + 1 : 0;
  }

  private static long countTopics(Map<Object, String> labels) {
    return labels.values().stream()
        .map(ColumnMeanings::guessLabel)
        .filter(topic -> !topic.isEmpty())
        .distinct()
        .count();
  }

  /** Returns the foreign key by which the rows of {@code table} can belong to records. */
  private @Nullable Column findRecordReference(Table table) {
    Column owner = TablePairing.findOwnerReference(table);
    boolean mayBeUndeclared =
        table.columns().size() <= MAX_UNDECLARED_DETAIL_COLUMNS
            && !ColumnMeanings.guessTable(table).contains(Meaning.RECORD)
            && layout.tables().stream()
                .flatMap(other -> other.columns().stream())
                .noneMatch(column -> table.name().equals(column.referencedTable()));
    return table.columns().stream()
        .filter(column -> !table.isCodeTable() && (column.equals(owner) || mayBeUndeclared))
        .filter(
            column -> {
              Table record = findReferencedTable(column);
              return record != null
                  && !record.equals(table)
                  && !record.isCodeTable()
                  && !isEntity(record)
                  && !NameMatcher.holdsPartialKey(layout, table, column);
            })
        .min(Comparator.comparing(column -> !column.equals(owner)))
        .orElse(null);
  }

  private @Nullable Column findCodeColumn(Table table, Column reference) {
    return table.columns().stream()
        .filter(column -> !column.equals(reference))
        .filter(column -> ColumnMeanings.mayHoldCodes(column) || findCodeTable(column) != null)
        .filter(column -> !guessColumn(table, column).contains(Meaning.LANGUAGE))
        .min(Comparator.comparing(column -> !ColumnMeanings.isCodeName(column.name())))
        .orElse(null);
  }

  /** Returns the label of each code, from the code table or else from the stored rows. */
  private Map<Object, String> readLabels(Table table, Column codeColumn) {
    Map<Object, String> labels = new LinkedHashMap<>();
    Table codeTable = findCodeTable(codeColumn);
    ColumnId keyId = layout.findReference(NameMatcher.locateColumn(layout, table, codeColumn));
    List<String> sampledCodes = meanings.listCodes(table, codeColumn);
    if (codeTable == null || keyId == null) {
      sampledCodes.forEach(code -> labels.put(code, code));
      return labels;
    }
    Column label = NameMatcher.findLabel(codeTable);
    for (Row row : Objects.requireNonNull(codeTable.codeRows())) {
      Object code = row.get(keyId.columnIndex());
      // One code table can hold the vocabularies of many columns.
      if (code != null
          && (!isSource
              || (sampledCodes.isEmpty()
                  ? labels.size() < MAX_UNSAMPLED_CODES
                  : sampledCodes.contains(code.toString())))
          && label != null
          && row.get(codeTable.columns().indexOf(label)) instanceof String text) {
        labels.put(code, text);
      }
    }
    return labels;
  }

  private static Set<Meaning> findRole(String label, Set<Meaning> fallback) {
    Meaning relator = RELATORS.get(label.substring(label.lastIndexOf('/') + 1));
    Set<Meaning> topic = relator == null ? ColumnMeanings.guessLabel(label) : Set.of(relator);
    return !topic.isEmpty() && ROLES.containsAll(topic) ? topic : fallback;
  }

  private @Nullable Table findReferencedTable(Column column) {
    return layout.tables().stream()
        .filter(table -> table.name().equals(column.referencedTable()))
        .findFirst()
        .orElse(null);
  }

  private @Nullable Table findCodeTable(Column column) {
    Table table = findReferencedTable(column);
    return table != null && table.isCodeTable() ? table : null;
  }

  private @Nullable Reference findLinkedTable(Table table, Column column) {
    Reference linked =
        column.local() && column.referencedTable() != null
            ? NameMatcher.findReference(layout, column)
            : null;
    return linked == null || linked.table().equals(table) || linked.table().isCodeTable()
        ? null
        : linked;
  }

  /** Lists the fields of the linked table, and those of its names if they are in another table. */
  private List<Field> listLinkedFields(Reference linked) {
    LinkedTable main = new LinkedTable(linked.table(), linked.column());
    List<Field> fields = listFields(linked.table(), main, null, linked.column());
    for (Table table : layout.tables()) {
      for (Column column : table.columns()) {
        if (column.local()
            && linked.table().name().equals(column.referencedTable())
            && isEntity(linked.table())
            && isEntity(table)
            && !table.equals(linked.table())
            && table.columns().stream().filter(each -> each.referencedTable() != null).count() == 1
            && linked.equals(NameMatcher.findReference(layout, column))) {
          List<Field> names = listFields(table, new LinkedTable(table, column), null, column);
          fields.addAll(0, names);
        }
      }
    }
    return fields;
  }

  private List<Field> listFields(
      Table table, @Nullable LinkedTable linkedTable, @Nullable Column codeColumn, Column key) {
    List<Field> fields = new ArrayList<>();
    for (Column column : sortByExtraWords(table)) {
      Set<Meaning> guess = guessColumn(table, column);
      if (!column.local() && !column.equals(codeColumn) && !column.equals(key)) {
        boolean isName = !Collections.disjoint(guess, ColumnMeanings.ENTITIES);
        Facet facet =
            guess.contains(Meaning.URL)
                ? Facet.AUTHORITY
                : findFacet(guess, isName && guess.size() == 1 ? Facet.VALUE : Facet.OTHER);
        fields.add(new Field(facet, column, linkedTable));
      }
    }
    if (fields.stream().map(Field::facet).noneMatch(Set.of(Facet.VALUE, Facet.SURNAME)::contains)) {
      fields.stream()
          .filter(field -> field.facet() == Facet.OTHER)
          .filter(field -> fields.size() == 1 || field.column().type() == ValueType.TEXT)
          .min(Comparator.comparingInt(field -> rankAsValue(table, field.column())))
          .ifPresent(
              field ->
                  fields.set(
                      fields.indexOf(field), new Field(Facet.VALUE, field.column(), linkedTable)));
    }
    return fields;
  }

  private int rankAsValue(Table table, Column column) {
    Set<Meaning> named = Set.of(Meaning.TITLE, Meaning.TEXT, Meaning.NAME, Meaning.DESCRIPTION);
    if (Meaning.matchesName(column.name(), named, "value wert valeur valore valor waarde term")) {
      return 0;
    }
    return guessColumn(table, column).isEmpty() ? 1 : 2;
  }

  private static Facet findFacet(Set<Meaning> guess, Facet fallback) {
    if (guess.contains(AUTHORITY)) {
      return Facet.AUTHORITY;
    }
    return guess.contains(SURNAME)
        ? Facet.SURNAME
        : guess.contains(FORENAME) ? Facet.FORENAME : fallback;
  }

  private List<Column> sortByExtraWords(Table table) {
    EvaluationMeter.chargeIfMetered(
        (long) EvaluationMeter.MIN_CHARGED_STEPS * table.columns().size(), 0);
    return MeaningMatcher.sortByExtraWords(meanings.listGuesses(table)).stream()
        .map(table.columns()::get)
        .toList();
  }

  private Set<Meaning> guessColumn(Table table, Column column) {
    return meanings.listGuesses(table).get(table.columns().indexOf(column)).meanings();
  }

  private static boolean isEntity(Table table) {
    return isEntity(ColumnMeanings.guessTable(table));
  }

  private static boolean isEntity(Set<Meaning> tableMeanings) {
    return tableMeanings.size() == 1 && ColumnMeanings.ENTITIES.containsAll(tableMeanings);
  }
}
