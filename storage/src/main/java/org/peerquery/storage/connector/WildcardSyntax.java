package org.peerquery.storage.connector;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the syntax that makes a view depend on the index of a column in a wildcard. */
public final class WildcardSyntax {
  private static final Pattern COMMENT_OR_QUOTED_TEXT =
      Pattern.compile("(?s)(--[^\\n]*+|/\\*.*?\\*/)|'[^']*+'|\"[^\"]*+\"|`[^`]*+`");
  private static final Pattern SELECT_LIST = Pattern.compile("(?is)\\bSELECT\\b(.*?)\\bFROM\\b");
  private static final Pattern KEY_LIST =
      Pattern.compile("(?is)\\b(GROUP|ORDER)\\s+BY\\b(.*?)(?=\\b(?:ORDER|LIMIT|SELECT)\\b|$)");
  private static final Pattern ORDINAL =
      Pattern.compile("(?:^|,)\\s*(\\d{1,4})\\b\\s*+(?![^\\w,])");
  private static final Pattern ROW_LIMIT =
      Pattern.compile("(?i)\\b(LIMIT|OFFSET|FETCH|DISTINCT\\s+ON)\\b");

  private static final Pattern SET_OPERATOR = Pattern.compile("(?i)\\b(UNION|INTERSECT|EXCEPT)\\b");

  /** The numbers of items before and after a wildcard in its select list. */
  private record Neighbors(int precedingCount, int followingCount) {}

  private final Set<Neighbors> wildcardNeighbors = new HashSet<>();
  private int maxOrdinal;
  private boolean hasUnequalBranches;
  private boolean hasSetOperator;
  private boolean hasWildcard;

  public WildcardSyntax(List<String> sqls) {
    sqls.forEach(sql -> splitNestingLevels(sql).forEach(this::scanLevel));
  }

  /**
   * Returns the highest column number by which a query with a wildcard groups or limits its rows,
   * as in {@code ORDER BY 2 LIMIT 5}, or else 0.
   */
  int getMaxOrdinal() {
    return maxOrdinal;
  }

  /** Returns whether select lists differ as {@code *, 1} and {@code 1, *} do. */
  boolean hasUnequalOffsets() {
    return containsUnequalOffsets(wildcardNeighbors);
  }

  /** Like {@link #hasUnequalOffsets}, for the select lists of one {@code UNION}. */
  boolean hasUnequalBranches() {
    return hasUnequalBranches;
  }

  /**
   * Returns whether a branch of a {@code UNION}, {@code INTERSECT} or {@code EXCEPT} may select a
   * wildcard.
   */
  public boolean hasWildcardBranch() {
    return hasSetOperator && hasWildcard;
  }

  private static boolean containsUnequalOffsets(Set<Neighbors> neighbors) {
    return neighbors.stream()
        .anyMatch(
            first ->
                neighbors.stream()
                    .anyMatch(
                        second ->
                            first.precedingCount < second.precedingCount
                                && first.followingCount > second.followingCount));
  }

  private void scanLevel(String sql) {
    Set<Neighbors> levelNeighbors = new HashSet<>();
    Set<Neighbors> branchNeighbors = new HashSet<>();
    for (Matcher list = SELECT_LIST.matcher(sql); list.find(); ) {
      List<String> items = Arrays.asList(list.group(1).split(",", -1));
      Set<Neighbors> listNeighbors = new HashSet<>();
      for (int index = 0; index < items.size(); index++) {
        if (items.get(index).strip().endsWith("*")) {
          listNeighbors.add(new Neighbors(index, items.size() - 1 - index));
        }
      }
      levelNeighbors.addAll(listNeighbors);
      // The wildcards of one list, such as `a.*, b.*`, always have unequal offsets.
      if (listNeighbors.size() == 1) {
        branchNeighbors.addAll(listNeighbors);
      }
    }
    hasSetOperator |= SET_OPERATOR.matcher(sql).find();
    hasWildcard |= !levelNeighbors.isEmpty();
    wildcardNeighbors.addAll(branchNeighbors);
    hasUnequalBranches |= containsUnequalOffsets(branchNeighbors);
    for (Matcher keys = KEY_LIST.matcher(sql); !levelNeighbors.isEmpty() && keys.find(); ) {
      if (keys.group(1).equalsIgnoreCase("GROUP") || ROW_LIMIT.matcher(sql).find()) {
        for (Matcher ordinal = ORDINAL.matcher(keys.group(2)); ordinal.find(); ) {
          maxOrdinal = Math.max(maxOrdinal, Integer.parseInt(ordinal.group(1)));
        }
      }
    }
  }

  /**
   * Returns the text of {@code sql} and of each of its parentheses, without comments, quoted text
   * and nested parentheses.
   */
  private static List<String> splitNestingLevels(String sql) {
    String text =
        COMMENT_OR_QUOTED_TEXT.matcher(sql).replaceAll(match -> match.group(1) == null ? "_" : " ");
    List<String> levels = new ArrayList<>();
    Deque<StringBuilder> openLevels = new ArrayDeque<>(List.of(new StringBuilder()));
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == '(') {
        openLevels.element().append(" _ ");
        openLevels.push(new StringBuilder());
      } else if (character == ')' && openLevels.size() > 1) {
        levels.add(openLevels.pop().toString());
      } else {
        openLevels.element().append(character);
      }
    }
    openLevels.forEach(level -> levels.add(level.toString()));
    return levels;
  }
}
