package org.peerquery.lint;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerquery.keys.KeyLinks;
import org.peerquery.keys.RecordEntries;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Expression;
import org.peerquery.model.Expression.ColumnRef;
import org.peerquery.model.Expressions;
import org.peerquery.model.Layout;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Rule;
import org.peerquery.model.Select;
import org.peerquery.model.Table;

/** Finds the rules whose rows probably get the record of the wrong table. */
final class RecordCheck {
  private RecordCheck() {}

  /**
   * Returns the rules that fill no record key, and start from a table that their main table refers
   * to. All letters of one sender then have that sender's record. Also returns those whose record
   * key starts with the key of such a table.
   */
  static List<Finding> findSharedRecords(Mapping mapping, MappingGraph graph) {
    Layout source = graph.getLayout(mapping.source());
    KeyLinks links = KeyLinks.of(mapping, graph.getLayout(mapping.target()));
    List<Finding> findings = new ArrayList<>();
    for (Rule rule : mapping.rules()) {
      Select select = rule.select();
      Table target = graph.getLayout(mapping.target()).tables().get(rule.targetTableIndex());
      Table main = findReferringMainTable(select, source, target);
      if (main != null
          && !writesKey(rule, links)
          && RecordEntries.findEvidentEntry(rule, source, target).isEmpty()
          && target.getRecordKey().stream()
              .map(select.outputs()::get)
              .allMatch(Expression.NULL::equals)) {
        findings.add(
            Finding.createAtLine(
                Finding.Kind.SHARED_RECORD,
                mapping.name(),
                rule.line(),
                "shared_record: the rule's rows get the record of its first table, %1$s.%2$s, so all rows of %1$s.%3$s that refer to one row there count as one; name %1$s.%3$s first, or make the target's primary key from it"
                    .formatted(
                        mapping.source(),
                        Selects.getTable(select, source, 0).name(),
                        main.name())));
      }
      Table group = findGroupTable(select, source, target);
      if (group != null) {
        findings.add(
            Finding.createAtLine(
                Finding.Kind.SHARED_RECORD,
                mapping.name(),
                rule.line(),
                "shared_record: the key of %s starts with the primary key of %s.%s, so all rows that refer to one row there count as one; select the referring column instead, unless they are parts of that record"
                    .formatted(target.name(), mapping.source(), group.name())));
      }
    }
    return findings;
  }

  /**
   * Returns a table that refers to the first one of {@code select}, has records of its own, and has
   * the name of {@code target} or gives it more values. Returns null if there is none.
   */
  private static @Nullable Table findReferringMainTable(
      Select select, Layout source, Table target) {
    Table first = Selects.getTable(select, source, 0);
    if (first.isCodeTable() || NameMatcher.matchesName(first.name(), target.name())) {
      return null;
    }
    List<Integer> origins =
        Expressions.listColumns(select.outputs()).stream().map(ColumnRef::fromIndex).toList();
    for (Condition conjunct : Conditions.listConjuncts(select)) {
      if (conjunct instanceof Condition.Equal(ColumnRef left, ColumnRef right)
          && (left.fromIndex() == 0) != (right.fromIndex() == 0)) {
        ColumnRef key = left.fromIndex() == 0 ? left : right;
        ColumnRef reference = left.fromIndex() == 0 ? right : left;
        Table table = Selects.getTable(select, source, reference.fromIndex());
        if (Selects.isLookupSide(select, source, key, reference)
            && !table.recordColumns().contains(reference.columnIndex())
            && (NameMatcher.matchesName(table.name(), target.name())
                || Collections.frequency(origins, reference.fromIndex())
                    > Collections.frequency(origins, 0))) {
          return table;
        }
      }
    }
    // A link table can lie between the two.
    return IntStream.range(1, select.from().size())
        .filter(origins::contains)
        .mapToObj(index -> Selects.getTable(select, source, index))
        .filter(table -> !table.isCodeTable() && table.recordColumns().isEmpty())
        .filter(table -> NameMatcher.matchesName(table.name(), target.name()))
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the table whose primary key starts the record key of {@code target}, if a table that
   * refers to it fills the rest, as a fonds does before a letter's number. Returns null otherwise,
   * and if the key starts with a foreign key, which makes the row a part of another record.
   */
  private static @Nullable Table findGroupTable(Select select, Layout source, Table target) {
    List<Integer> key = target.getRecordKey();
    List<Expression> parts =
        key.size() == 1 && select.outputs().get(key.getFirst()) instanceof Expression.MakeKey made
            ? made.arguments()
            : key.stream().map(select.outputs()::get).toList();
    if (parts.size() < 2
        || target.columns().get(key.getFirst()).referencedTable() != null
        || !(parts.getFirst() instanceof ColumnRef first)
        || !(parts.getLast() instanceof ColumnRef last)
        || first.fromIndex() == last.fromIndex()) {
      return null;
    }
    Table group = Selects.getTable(select, source, first.fromIndex());
    Table referring = Selects.getTable(select, source, last.fromIndex());
    return !group.isCodeTable()
            && group.primaryKey().contains(first.columnIndex())
            && referring.recordColumns().isEmpty()
            && (key.size() > 1 || !NameMatcher.matchesName(group.name(), target.name()))
            && referring.columns().stream()
                .anyMatch(column -> group.name().equals(column.referencedTable()))
        ? group
        : null;
  }

  /** A row with a key is linked to others, and is usually a part of their record. */
  private static boolean writesKey(Rule rule, KeyLinks links) {
    return rule.select().outputs().stream().anyMatch(Expression.MakeKey.class::isInstance)
        || links.getColumns().stream()
            .anyMatch(
                id ->
                    id.tableIndex() == rule.targetTableIndex()
                        && rule.listsColumn(id.columnIndex()));
  }
}
