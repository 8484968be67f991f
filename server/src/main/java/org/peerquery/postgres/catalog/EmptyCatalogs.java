package org.peerquery.postgres.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.peerquery.postgres.syntax.Token;
import org.peerquery.postgres.syntax.TokenList;

/**
 * Recognizes the queries that have no rows because they read a catalog that a peer has nothing for:
 * indexes, constraints, triggers and the like. Clients write those with arrays, records and columns
 * that {@link CatalogTranslator} does not have.
 */
final class EmptyCatalogs {
  private static final int MAX_DEPTH = 8;
  private static final Set<String> TABLE_NAMES =
      CatalogTranslator.splitWords(
          """
          pg_attrdef pg_auth_members pg_collation pg_constraint pg_depend pg_enum pg_event_trigger
          pg_extension pg_foreign_server pg_foreign_table pg_index pg_indexes pg_inherits pg_matviews
          pg_partitioned_table pg_policies pg_policy pg_proc pg_publication pg_range pg_rewrite
          pg_opclass pg_rules pg_sequence pg_sequences pg_statistic_ext pg_trigger pg_views
          pg_available_extensions pg_conversion pg_foreign_data_wrapper pg_language pg_user_mappings
          pg_locks pg_stat_activity pg_stat_all_tables pg_stat_user_tables
          column_privileges routine_privileges table_privileges
          key_column_usage referential_constraints routines sequences table_constraints triggers views""");
  private static final Set<String> FROM_TERMINATORS =
      Set.of("where", "group", "order", "limit", "except", "intersect");
  private static final Pattern AGGREGATE =
      Pattern.compile("count|sum|avg|min|max|every|bool_and|bool_or|\\w+_agg");

  private EmptyCatalogs() {}

  /**
   * Returns true only if the tokens are a {@code SELECT} without rows. {@code depth} starts at 0.
   */
  static boolean isEmptySelect(TokenList tokens, int startIndex, int endIndex, int depth) {
    if (depth > MAX_DEPTH || !tokens.hasKeywords(startIndex, "select")) {
      return false;
    }
    boolean isEmpty = false;
    boolean isInFrom = false;
    boolean hasScalarAggregate = false;
    for (int index = startIndex; index < endIndex; index = tokens.skipGroup(index)) {
      String keyword = tokens.getKeyword(index);
      if (keyword.equals("union")) {
        int nextIndex = index + (tokens.hasKeywords(index + 1, "all") ? 2 : 1);
        isEmpty &= isEmptySelect(tokens, nextIndex, endIndex, depth + 1);
        break;
      }
      if (isInFrom && (keyword.equals("right") || keyword.equals("full"))) {
        return false;
      }
      hasScalarAggregate |= keyword.equals("from") && containsAggregate(tokens, startIndex, index);
      hasScalarAggregate &= !keyword.equals("group");
      isInFrom = keyword.equals("from") || (isInFrom && !FROM_TERMINATORS.contains(keyword));
      if (isInFrom && precedesRequiredTable(tokens, index)) {
        int nameIndex = index + (tokens.hasKeywords(index + 1, "information_schema", ".") ? 3 : 1);
        isEmpty |=
            tokens.hasKeywords(nameIndex, "(")
                ? isEmptySelect(tokens, nameIndex + 1, tokens.skipGroup(nameIndex) - 1, depth + 1)
                : TABLE_NAMES.contains(tokens.getKeyword(nameIndex));
      }
    }
    return isEmpty && !hasScalarAggregate;
  }

  /** Ignores the aggregates of subqueries. */
  private static boolean containsAggregate(TokenList tokens, int startIndex, int endIndex) {
    int index = startIndex;
    while (index < endIndex) {
      if (tokens.hasKeywords(index + 1, "(")
          && AGGREGATE.matcher(tokens.getKeyword(index)).matches()) {
        return true;
      }
      index = tokens.hasKeywords(index, "(", "select") ? tokens.skipGroup(index) : index + 1;
    }
    return false;
  }

  private static boolean precedesRequiredTable(TokenList tokens, int index) {
    return switch (tokens.getKeyword(index)) {
      case "from", "," -> true;
      case "join" -> !Set.of("left", "outer").contains(tokens.getKeyword(index - 1));
      default -> false;
    };
  }

  /** Returns the name of each column of the empty {@code SELECT} at {@code startIndex}. */
  static List<Token> listColumnNames(TokenList tokens, int startIndex) {
    List<Token> names = new ArrayList<>();
    for (int index = startIndex;
        !tokens.hasKeywords(index - 1, "from");
        index = tokens.skipGroup(index)) {
      if (tokens.hasKeywords(index, ",") || tokens.hasKeywords(index, "from")) {
        Token last = tokens.getToken(index - 1);
        names.add(
            last.isName() ? last : new Token(Token.Kind.QUOTED_NAME, Operand.DEFAULT_NAME, 0, 0));
      }
    }
    return names;
  }
}
