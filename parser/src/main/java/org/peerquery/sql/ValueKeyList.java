package org.peerquery.sql;

import static org.peerquery.sql.SqlErrors.createInvalid;
import static org.peerquery.sql.SqlErrors.quoteExcerpt;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.peerquery.model.Column;
import org.peerquery.model.Expression;
import org.peerquery.model.Layout;
import org.peerquery.model.Rule;
import org.peerquery.model.Table;

/** The labels and target columns that the {@code SET KEYS BY VALUE FOR} of one mapping list. */
final class ValueKeyList {
  static final String PREFIX = "SET KEYS BY VALUE FOR";

  private static final int PREFIX_TOKEN_COUNT = 5;
  private static final Pattern NAME = Pattern.compile("(?s)\".+\"|[\\p{L}_].*");

  private interface OutputMatcher {
    boolean matchesOutput(Table table, int column, Expression output);
  }

  private record Entry(String text, int line, OutputMatcher matcher) {}

  private final List<Entry> entries = new ArrayList<>();

  /** Adds the entries of {@code statement}, which starts with {@link #PREFIX}. */
  void addStatement(SqlStatement statement) {
    int start = PREFIX_TOKEN_COUNT;
    for (int end = start; end <= statement.getTokenCount(); end++) {
      if (end == statement.getTokenCount() || statement.getImage(end).equals(",")) {
        List<String> images = IntStream.range(start, end).mapToObj(statement::getImage).toList();
        entries.add(
            new Entry(
                String.join("", images),
                statement.getLine(),
                parseEntry(images, statement.getLine())));
        start = end + 1;
      }
    }
  }

  private static OutputMatcher parseEntry(List<String> images, int line) {
    if (images.size() == 1 && images.getFirst().startsWith("'")) {
      String label = SqlStatement.unquoteToken(images.getFirst());
      return (_, _, output) ->
          output instanceof Expression.MakeKey key && key.label().equals(label);
    }
    if (images.size() == 3
        && images.get(1).equals(".")
        && NAME.matcher(images.getFirst()).matches()
        && NAME.matcher(images.getLast()).matches()) {
      Identifier tableName = Identifier.parseIdentifier(images.getFirst());
      Identifier columnName = Identifier.parseIdentifier(images.getLast());
      return (table, column, output) ->
          tableName.matchesName(table.name())
              && columnName.findIndex(table.columns(), Column::name) == column
              && !output.equals(Expression.NULL);
    }
    throw createInvalid(
        line,
        PREFIX
            + " cannot list "
            + quoteExcerpt(String.join(" ", images))
            + "; write a label of MAKE_KEY as 'label', or a column of the target as table.column, and separate them by commas");
  }

  /** Returns {@code rule} with its listed outputs in {@link Rule#valueKeyColumns}. */
  Rule markColumns(Rule rule, Layout targetLayout) {
    return entries.isEmpty()
        ? rule
        : rule.addValueKeyColumns(collectColumns(entries, rule, targetLayout));
  }

  /** Throws if an entry matches no output of {@code rules}, as a misspelled one does. */
  void requireUsedEntries(List<Rule> rules, Layout targetLayout) {
    for (Entry entry : entries) {
      if (rules.stream()
          .allMatch(rule -> collectColumns(List.of(entry), rule, targetLayout).isEmpty())) {
        throw createInvalid(
            entry.line(),
            PREFIX
                + " lists "
                + quoteExcerpt(entry.text())
                + ", but no rule makes a key with that label or fills that target column; correct or remove it");
      }
    }
  }

  private static Set<Integer> collectColumns(List<Entry> entries, Rule rule, Layout targetLayout) {
    Table table = targetLayout.tables().get(rule.targetTableIndex());
    List<Expression> outputs = rule.select().outputs();
    return IntStream.range(0, outputs.size())
        .filter(
            column ->
                entries.stream()
                    .anyMatch(
                        entry -> entry.matcher().matchesOutput(table, column, outputs.get(column))))
        .boxed()
        .collect(Collectors.toSet());
  }
}
