package org.peerquery.lint;

import static org.peerquery.lint.RuleDraft.findIdentity;
import static org.peerquery.lint.RuleDraft.formatComment;
import static org.peerquery.lint.RuleDraft.formatConversion;
import static org.peerquery.lint.RuleDraft.formatIdentity;
import static org.peerquery.lint.RuleDraft.formatKey;
import static org.peerquery.lint.RuleDraft.quoteName;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.lint.NameMatcher.Reference;
import org.peerquery.lint.sample.RowSource;
import org.peerquery.model.Column;
import org.peerquery.model.ColumnId;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Hierarchies;
import org.peerquery.model.Layout;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;

/**
 * Drafts a mapping from the names in two layouts, and from what they and sample values suggest. The
 * draft compiles as it is; its guesses need a review.
 */
public final class MappingDrafter {
  /** Ends the line of a value that was paired by its meaning. */
  public static final String GUESS_MARK = ": a guess; check it";

  private final String sourcePeer;
  private final Layout source;
  private final String targetPeer;
  private final Layout target;
  private final MeaningMatcher meanings;
  private final ValueGroups sourceGroups;
  private final ValueGroups targetGroups;
  private final TablePairing pairing;
  private final List<RuleDraft> rules = new ArrayList<>();
  private final Set<Reference> referencedTargetColumns;
  private final Set<Table> filledTables = new HashSet<>();

  private MappingDrafter(
      String sourcePeer, Layout source, String targetPeer, Layout target, MeaningMatcher meanings) {
    this.sourcePeer = sourcePeer;
    this.source = source;
    this.targetPeer = targetPeer;
    this.target = target;
    this.meanings = meanings;
    sourceGroups = new ValueGroups(source, meanings.source(), true);
    targetGroups = new ValueGroups(target, meanings.target(), false);
    pairing = new TablePairing(source, target, meanings, sourceGroups, targetGroups);
    referencedTargetColumns =
        target.tables().stream()
            .flatMap(table -> table.columns().stream())
            .filter(column -> column.local() && column.referencedTable() != null)
            .flatMap(column -> Stream.ofNullable(NameMatcher.findReference(target, column)))
            .collect(Collectors.toSet());
  }

  /** Drafts without sample values. */
  public static String draftMapping(
      String sourcePeer, Layout source, String targetPeer, Layout target) {
    return draftMapping(sourcePeer, source, targetPeer, target, RowSource.ofRows(Map.of()));
  }

  /** Blocks for a few seconds if a peer gives no {@code rows}, and then goes on without them. */
  public static String draftMapping(
      String sourcePeer, Layout source, String targetPeer, Layout target, RowSource rows) {
    if (sourcePeer.equals(targetPeer) || source.tables().isEmpty() || target.tables().isEmpty()) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          "cannot draft a mapping from '"
              + sourcePeer
              + "' to '"
              + targetPeer
              + "'; name two different peers that both publish a table");
    }
    MeaningMatcher meanings =
        new MeaningMatcher(
            ColumnMeanings.readSamples(rows, sourcePeer, source),
            ColumnMeanings.readSamples(rows, targetPeer, target));
    return new MappingDrafter(sourcePeer, source, targetPeer, target, meanings).formatDraft();
  }

  private String formatDraft() {
    Set<Table> pairedTables =
        pairing.listPairs().stream().map(TablePairing.Pair::target).collect(Collectors.toSet());
    for (TablePairing.Pair pair : pairing.listPairs()) {
      if (!isClosure(source, pair.source()) && !isClosure(target, pair.target())) {
        draftHierarchy(pair.source(), pair.target(), draftRules(pair, pairedTables));
      }
    }
    for (TablePairing.Pair pair : pairing.listFallbackPairs()) {
      if (!filledTables.contains(pair.target())) {
        draftRules(pair, pairedTables);
      }
    }
    if (rules.isEmpty()) {
      Comparator<Table> byWidth = Comparator.comparingInt(table -> table.columns().size());
      draftRules(
          new TablePairing.Pair(
              Collections.max(source.tables(), byWidth),
              Collections.max(target.tables(), byWidth),
              true),
          pairedTables);
    }
    StringBuilder text =
        new StringBuilder(
            formatComment(
                    sourcePeer
                        + "_to_"
                        + targetPeer
                        + ".sql: drafted by matching names and their meanings. Review each rule, then run 'mapping check'.")
                + "\n");
    source
        .tables()
        .forEach(table -> text.append(describeTable("Source table " + sourcePeer, table)));
    target.tables().stream()
        .filter(table -> !filledTables.contains(table))
        .forEach(table -> text.append(describeTable("No rule yet for " + targetPeer, table)));
    rules.forEach(rule -> text.append('\n').append(rule.formatRules()));
    return text.toString();
  }

  private static String describeTable(String prefix, Table table) {
    return formatComment(
            prefix
                + "."
                + table.name()
                + " ("
                + table.columns().stream()
                    .map(column -> column.name() + (column.local() ? " [local]" : ""))
                    .collect(Collectors.joining(", "))
                + ")")
        + "\n";
  }

  private RuleDraft addRule(Table from, Table table) {
    RuleDraft rule = new RuleDraft(targetPeer, table, sourcePeer, from);
    rules.add(rule);
    filledTables.add(table);
    return rule;
  }

  /**
   * Fills the target of {@code pair}, and its detail tables other than {@code pairedTables}.
   * Returns the rule for the target.
   */
  private RuleDraft draftRules(TablePairing.Pair pair, Set<Table> pairedTables) {
    Table from = pair.source();
    Table table = pair.target();
    GroupDrafter groups =
        new GroupDrafter(pair, sourceGroups, targetGroups, pairing, this::addRule);
    RuleDraft rule = addRule(from, table);
    Map<Column, Column> guesses = meanings.matchColumns(from, table);
    // The rows of a code table are the target's own.
    guesses.keySet().removeIf(this::referencesCodeTable);
    for (Column column : table.columns()) {
      Column match = NameMatcher.findColumn(from, column.name());
      boolean isOwnerReference = column.equals(TablePairing.findOwnerReference(table));
      if (match == null && isOwnerReference) {
        match = pairing.findParentReference(from, column);
      } else if (guesses.containsKey(column)) {
        match = guesses.get(column);
      }
      if (pair.isGuess() || guesses.containsKey(column)) {
        rule.markGuess(column);
      }
      if (column.equals(NameMatcher.findPrimaryKey(table))
          || referencedTargetColumns.contains(new Reference(table, column))
          || (match == null
              && isOwnerReference
              && pairing.isPaired(from, column.referencedTable()))) {
        rule.assignColumn(column, formatKey(from.name(), formatIdentity("s", from)), false);
      } else if (match != null
          && !match.local()
          && linksUnrelatedRows(from, match, table, column)) {
        rule.assignColumn(column, null, false);
      } else if (match != null) {
        String value = groups.draftLookup(rule, match, column);
        if (value == null) {
          value =
              column.local()
                  ? draftReference(rule, from, match, column)
                  : draftValue(rule, match, table, column);
        }
        rule.assignColumn(column, value, false);
        rule.relayDefault(match, column);
      } else {
        String value = groups.draftColumn(rule, column);
        String holder =
            value == null
                    && NameMatcher.isHolderName(column.name())
                    && !NameMatcher.isHolderName(table.name())
                ? draftHolder(from, column)
                : null;
        if (value == null) {
          value = holder != null ? holder : draftDetailValue(rule, from, table, column);
        }
        rule.assignColumn(column, value, holder != null);
        if (holder != null) {
          rule.markGuess(column);
        }
      }
    }
    groups.draftDetails(rule, pairedTables);
    return rule;
  }

  private static boolean isClosure(Layout layout, Table table) {
    return layout.tables().stream()
        .filter(each -> Hierarchies.formatTableName(each.name()).equalsIgnoreCase(table.name()))
        .anyMatch(each -> Hierarchies.findClosure(layout, each) != null);
  }

  /**
   * Copies the pairs of {@code WITHIN} with the keys of {@code rowRule}, if both tables have them.
   */
  private void draftHierarchy(Table from, Table table, RuleDraft rowRule) {
    Hierarchies.Closure read = Hierarchies.findClosure(source, from);
    Hierarchies.Closure written = Hierarchies.findClosure(target, table);
    if (read == null || written == null) {
      return;
    }
    Column sourceKey = source.getColumn(read.key());
    Column targetKey = target.getColumn(written.key());
    Column copied =
        from.columns().stream()
            .filter(column -> rowRule.copiesColumn(column, targetKey))
            .findFirst()
            .orElse(null);
    if (!targetKey.local() && copied == null) {
      return;
    }
    Table pairs = source.tables().get(read.row().tableIndex());
    RuleDraft rule = addRule(pairs, target.tables().get(written.row().tableIndex()));
    BiConsumer<ColumnId, ColumnId> copy =
        (matchId, id) -> {
          Column match = source.getColumn(matchId);
          Column column = target.getColumn(id);
          String value;
          if (sourceKey.equals(copied)) {
            value = formatConversion("s", match, column);
          } else if (sourceKey.local() && copied == null) {
            value = draftReference(rule, pairs, match, column);
          } else {
            String alias = rule.addLeftJoin(from, sourceKey, match);
            value =
                copied == null
                    ? formatKey(from.name(), formatIdentity(alias, from))
                    : formatConversion(alias, copied, column);
          }
          rule.assignColumn(column, value, false);
        };
    copy.accept(read.row(), written.row());
    copy.accept(read.ancestor(), written.ancestor());
  }

  private boolean referencesCodeTable(Column column) {
    return target.tables().stream()
        .anyMatch(table -> table.isCodeTable() && table.name().equals(column.referencedTable()));
  }

  /** Returns a value from a detail table of {@code from}, such as its dates or translations. */
  private @Nullable String draftDetailValue(
      RuleDraft rule, Table from, Table table, Column column) {
    Column key = findIdentity(from);
    if (key == null || column.local()) {
      return null;
    }
    for (Table detail : source.tables()) {
      Column reference = TablePairing.findOwnerReference(detail);
      if (reference == null
          || !from.name().equals(reference.referencedTable())
          || sourceGroups.isDetail(detail)) {
        continue;
      }
      Column match = NameMatcher.findColumn(detail, column.name());
      if (match == null) {
        match = meanings.matchColumns(detail, table).get(column);
      }
      if (match != null && !match.local() && formatConversion("s", match, column) != null) {
        rule.markGuess(column);
        return formatConversion(rule.addLeftJoin(detail, reference, key), match, column);
      }
    }
    return null;
  }

  /**
   * Returns whether a copy of {@code match} into {@code column} would link rows by values that are
   * only a part of the source's key, or are not the key by which the source links them.
   */
  private boolean linksUnrelatedRows(Table from, Column match, Table table, Column column) {
    if (NameMatcher.holdsPartialKey(source, from, match)
        && NameMatcher.holdsNaturalKey(target, table, column)) {
      return true;
    }
    ColumnId keyId = target.findReference(NameMatcher.locateColumn(target, table, column));
    if (keyId == null || !target.isNaturalKey(keyId)) {
      return false;
    }
    Table parent = target.tables().get(keyId.tableIndex());
    Table sourceParent = NameMatcher.findTable(source, parent);
    // Two rules that split one source row get a key clause, which keeps that row together.
    if (sourceParent == null || (sourceParent.equals(from) && !parent.equals(table))) {
      return false;
    }
    Column key = target.getColumn(keyId);
    List<Column> referencedKey = listReferencedColumns(source, from, sourceParent);
    Column sourceKey = NameMatcher.findColumn(sourceParent, key.name());
    // If the source links the tables otherwise, match may be the row's own value, such as an item's
    // number, or reference another key.
    if (!referencedKey.isEmpty()
        && sourceKey != null
        && !referencesKey(from, match, sourceParent, sourceKey)) {
      return true;
    }
    Set<Column> copiedKey = new HashSet<>();
    for (Column part :
        NameMatcher.isCompositeKeyPart(target, parent, key)
            ? listReferencedColumns(target, table, parent)
            : List.of(key)) {
      Column sourcePart = NameMatcher.findColumn(sourceParent, part.name());
      // A key with an unfilled part links nothing.
      if (sourcePart == null || sourcePart.unique()) {
        return false;
      }
      copiedKey.add(sourcePart);
    }
    List<Column> primaryKey =
        sourceParent.primaryKey().stream().map(sourceParent.columns()::get).toList();
    if (!primaryKey.isEmpty() && copiedKey.containsAll(primaryKey)) {
      return false;
    }
    return referencedKey.isEmpty()
        ? primaryKey.containsAll(copiedKey)
        : !copiedKey.containsAll(referencedKey);
  }

  /**
   * Returns whether {@code column} references {@code key} in the source. A part of a composite key
   * also counts if both reference one column, since a layout keeps one reference for each column.
   */
  private boolean referencesKey(Table child, Column column, Table parent, Column key) {
    ColumnId keyId = NameMatcher.locateColumn(source, parent, key);
    ColumnId referenced = source.findReference(NameMatcher.locateColumn(source, child, column));
    return referenced != null
        && (referenced.equals(keyId)
            || (referenced.equals(source.findReference(keyId))
                && NameMatcher.isCompositeKeyPart(source, parent, key)));
  }

  /** Lists the columns of {@code parent} that the foreign keys of {@code child} reference. */
  private static List<Column> listReferencedColumns(Layout layout, Table child, Table parent) {
    return child.columns().stream()
        .filter(column -> parent.name().equals(column.referencedTable()))
        .map(column -> layout.findReference(NameMatcher.locateColumn(layout, child, column)))
        .filter(Objects::nonNull)
        .map(layout::getColumn)
        .toList();
  }

  private @Nullable String draftValue(RuleDraft rule, Column match, Table table, Column column) {
    if (!match.local()) {
      return formatConversion("s", match, column);
    }
    Reference lookup = NameMatcher.findReference(source, match);
    if (lookup == null) {
      return null;
    }
    // A reference to a natural key needs the value that the referenced row gets as that key.
    ColumnId keyId = target.findReference(NameMatcher.locateColumn(target, table, column));
    Column label =
        keyId == null
            ? null
            : NameMatcher.findColumn(lookup.table(), target.getColumn(keyId).name());
    if (label == null || label.local()) {
      label = NameMatcher.findLabel(lookup.table());
    }
    return label == null
        ? null
        : formatConversion(rule.addLeftJoin(lookup.table(), lookup.column(), match), label, column);
  }

  /**
   * Drafts the foreign key {@code column}, with a rule for the row that it references if the source
   * has only a name for that.
   */
  private @Nullable String draftReference(
      RuleDraft referringRule, Table from, Column match, Column column) {
    if (match.local()) {
      Reference referenced = NameMatcher.findReference(source, match);
      if (referenced == null) {
        // A number that refers to no table, such as the id of a letter with several rows, groups
        // rows.
        return match.referencedTable() == null
                && column.referencedTable() == null
                && !NameMatcher.holdsPartialKey(source, from, match)
            ? formatKey(from.name() + "." + match.name(), "s." + quoteName(match.name()))
            : null;
      }
      Table table = referenced.table();
      return formatKey(
          table.name(),
          referenced.column().equals(findIdentity(table))
              ? "s." + quoteName(match.name())
              : formatIdentity(
                  referringRule.addLeftJoin(table, referenced.column(), match), table));
    }
    // A key made from the name would be a second identifier of the referenced entity.
    String key = formatKey(from.name() + "." + match.name(), formatIdentity("s", from));
    RuleDraft rule =
        draftReferencedRow(from, column, key, label -> formatConversion("s", match, label), false);
    if (rule == null) {
      return null;
    }
    rule.requireValue(match);
    return key;
  }

  private @Nullable String draftHolder(Table from, Column column) {
    String name = Values.formatLiteral(sourcePeer);
    if (!column.local()) {
      return column.type() == ValueType.TEXT ? name : null;
    }
    String key = formatKey("(holder)", name);
    return draftReferencedRow(from, column, key, _ -> name, true) == null ? null : key;
  }

  private @Nullable RuleDraft draftReferencedRow(
      Table from,
      Column reference,
      String key,
      Function<Column, @Nullable String> formatLabel,
      boolean storedOnly) {
    Reference referenced = NameMatcher.findReference(target, reference);
    Column label = referenced == null ? null : NameMatcher.findLabel(referenced.table());
    if (referenced == null || label == null) {
      return null;
    }
    RuleDraft rule = addRule(from, referenced.table());
    rule.assignColumn(referenced.column(), key, storedOnly);
    rule.assignColumn(label, formatLabel.apply(label), storedOnly);
    return rule;
  }
}
