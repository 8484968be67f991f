package org.peerquery.lint;

import static org.peerquery.lint.RuleDraft.formatComment;
import static org.peerquery.lint.RuleDraft.quoteName;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Column;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;

/**
 * Drafts a mapping from the names in two layouts. The draft compiles as it is; its guesses need a
 * review.
 */
public final class MappingDrafter {
  private final String sourcePeer;
  private final Layout source;
  private final String targetPeer;
  private final Layout target;
  private final List<RuleDraft> rules = new ArrayList<>();
  private final Set<Table> filledTables = new HashSet<>();

  private MappingDrafter(String sourcePeer, Layout source, String targetPeer, Layout target) {
    this.sourcePeer = sourcePeer;
    this.source = source;
    this.targetPeer = targetPeer;
    this.target = target;
  }

  public static String draftMapping(
      String sourcePeer, Layout source, String targetPeer, Layout target) {
    if (sourcePeer.equals(targetPeer) || source.tables().isEmpty() || target.tables().isEmpty()) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          "cannot draft a mapping from '"
              + sourcePeer
              + "' to '"
              + targetPeer
              + "'; name two different peers that both publish a table");
    }
    return new MappingDrafter(sourcePeer, source, targetPeer, target).formatDraft();
  }

  private String formatDraft() {
    for (Table table : target.tables()) {
      Table match = NameMatcher.findTable(source, table);
      if (match != null) {
        draftRule(match, table);
      }
    }
    if (rules.isEmpty()) {
      Comparator<Table> byWidth = Comparator.comparingInt(table -> table.columns().size());
      draftRule(
          Collections.max(source.tables(), byWidth), Collections.max(target.tables(), byWidth));
    }
    StringBuilder text =
        new StringBuilder(
            formatComment(
                    sourcePeer
                        + "_to_"
                        + targetPeer
                        + ".sql: drafted by matching names. Review each rule, then run 'mapping check'.")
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

  private void draftRule(Table from, Table table) {
    RuleDraft rule = addRule(from, table);
    for (Column column : table.columns()) {
      Column match = NameMatcher.findColumn(from, column.name());
      if (column.equals(NameMatcher.findPrimaryKey(table))) {
        rule.assignColumn(column, formatKey(from.name(), formatIdentity(from)), false);
      } else if (match != null) {
        rule.assignColumn(
            column,
            column.local() ? draftReference(from, match, column) : draftValue(rule, match, column),
            false);
      } else {
        String holder =
            NameMatcher.isHolderName(column.name()) && !NameMatcher.isHolderName(table.name())
                ? draftHolder(from, column)
                : null;
        rule.assignColumn(column, holder, holder != null);
      }
    }
  }

  private @Nullable String draftValue(RuleDraft rule, Column match, Column column) {
    if (!match.local()) {
      return formatConversion("s", match, column);
    }
    Table lookup = NameMatcher.findReferencedTable(source, match);
    Column key = lookup == null ? null : NameMatcher.findPrimaryKey(lookup);
    Column label = lookup == null ? null : NameMatcher.findLabel(lookup);
    return lookup == null || key == null || label == null || key.type() != match.type()
        ? null
        : formatConversion(rule.addLeftJoin(sourcePeer, lookup, key, match), label, column);
  }

  /**
   * Drafts the foreign key {@code column}, with a rule for the row that it references if the source
   * has only a name for that.
   */
  private @Nullable String draftReference(Table from, Column match, Column column) {
    if (match.local()) {
      Table referenced = NameMatcher.findReferencedTable(source, match);
      Column key = referenced == null ? null : NameMatcher.findPrimaryKey(referenced);
      return referenced == null || key == null || key.type() != match.type()
          ? null
          : formatKey(referenced.name(), "s." + quoteName(match.name()));
    }
    // A key made from the name would be a second identifier of the referenced entity.
    String key = formatKey(from.name() + "." + match.name(), formatIdentity(from));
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
    Table referenced = NameMatcher.findReferencedTable(target, reference);
    Column primaryKey = referenced == null ? null : NameMatcher.findPrimaryKey(referenced);
    Column label = referenced == null ? null : NameMatcher.findLabel(referenced);
    if (referenced == null || primaryKey == null || label == null) {
      return null;
    }
    RuleDraft rule = addRule(from, referenced);
    rule.assignColumn(primaryKey, key, storedOnly);
    rule.assignColumn(label, formatLabel.apply(label), storedOnly);
    return rule;
  }

  private static String formatIdentity(Table table) {
    Column key = NameMatcher.findPrimaryKey(table);
    return key == null ? "s.*" : "s." + quoteName(key.name());
  }

  private static String formatKey(String label, String argument) {
    return "MAKE_KEY(" + Values.formatLiteral(label) + ", " + argument + ")";
  }

  /**
   * Returns the SQL that converts {@code match} to the type of {@code column}, or null if no cast
   * does.
   */
  private static @Nullable String formatConversion(String alias, Column match, Column column) {
    String value = alias + "." + quoteName(match.name());
    Set<ValueType> numbers = Set.of(ValueType.INTEGER, ValueType.DECIMAL);
    if (match.type() == column.type()
        || (numbers.contains(match.type()) && numbers.contains(column.type()))) {
      return value;
    }

    Set<ValueType> types = Set.of(match.type(), column.type());
    return types.contains(ValueType.TEXT)
            || (types.contains(ValueType.PERIOD)
                && (types.contains(ValueType.DATE) || types.contains(ValueType.INTEGER)))
        ? "CAST(" + value + " AS " + column.type() + ")"
        : null;
  }
}
