package org.peerquery.sql;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.peerquery.model.Condition;
import org.peerquery.model.Conditions;
import org.peerquery.model.Query;
import org.peerquery.model.Select;
import org.peerquery.model.SortKey;

/** Finds the word searches that are valid, but probably do not mean what their author expects. */
public final class SearchWarnings {
  private static final String KEYWORD = "(?<!\\S)(?:%s)(?!\\S)";
  private static final Pattern MATCH_OPERATOR =
      Pattern.compile(KEYWORD.formatted("OR|AND|NOT") + "|(?<!\\S)-(?=\\p{L})|[\"“„]|(?<=\\p{L})~");
  private static final Pattern UNKNOWN_SEARCH_OPERATOR =
      Pattern.compile(KEYWORD.formatted("AND|NOT"));

  private SearchWarnings() {}

  public static List<String> listWarnings(Query query) {
    Set<String> warnings = new LinkedHashSet<>();
    boolean selectsSearchedColumn = false;
    for (Select branch : query.branches()) {
      for (Condition condition : Conditions.listComparisons(branch)) {
        if (condition instanceof Condition.Match match) {
          addWarning(
              MATCH_OPERATOR.matcher(match.pattern()),
              "MATCH requires every word of its pattern, and '%s' is no operator there; use SEARCH for \"phrases\", OR, -word and word~",
              warnings);
        } else if (condition instanceof Condition.Search search) {
          addWarning(
              UNKNOWN_SEARCH_OPERATOR.matcher(search.text()),
              "'%s' is searched as a word; all words are required without AND, and -word excludes one",
              warnings);
          selectsSearchedColumn |= search.operands().stream().anyMatch(branch.outputs()::contains);
        }
      }
    }
    if (query.orderBy().contains(SortKey.RELEVANCE) && !selectsSearchedColumn) {
      warnings.add(
          "RELEVANCE is equal for all rows, because it reads only selected cells; select the columns of SEARCH");
    }
    return List.copyOf(warnings);
  }

  private static void addWarning(Matcher operator, String template, Set<String> warnings) {
    if (operator.find()) {
      warnings.add(template.replace("%s", operator.group()));
    }
  }
}
