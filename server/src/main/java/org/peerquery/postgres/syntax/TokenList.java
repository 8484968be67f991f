package org.peerquery.postgres.syntax;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** The tokens of one statement of {@code sql}, without its semicolon. */
public record TokenList(String sql, List<Token> tokens) {
  private static final Token END = new Token(Token.Kind.END, "", 0, 0);
  private static final Set<String> CLAUSE_KEYWORDS =
      Set.of("select", "from", "where", "group", "order", "limit");

  public Token getToken(int index) {
    return index >= 0 && index < tokens.size() ? tokens.get(index) : END;
  }

  public String getKeyword(int index) {
    return getToken(index).getKeyword();
  }

  /** Returns whether the words or symbols from {@code index} on are {@code keywords}. */
  public boolean hasKeywords(int index, String... keywords) {
    return IntStream.range(0, keywords.length)
        .allMatch(offset -> getKeyword(index + offset).equals(keywords[offset]));
  }

  public boolean containsKeyword(String keyword) {
    return tokens.stream().anyMatch(token -> token.getKeyword().equals(keyword));
  }

  /** Returns the highest {@code n} of any {@code $n}. */
  public int countParameters() {
    return tokens.stream()
        .filter(token -> token.kind() == Token.Kind.PARAMETER)
        .mapToInt(token -> Integer.parseInt(token.value()))
        .max()
        .orElse(0);
  }

  /** Returns the indexes of the names that follow FROM, JOIN, or a comma in a FROM clause. */
  public Set<Integer> findTableIndexes() {
    Set<Integer> indexes = new LinkedHashSet<>();
    String clause = "";
    for (int index = 0; index < tokens.size(); index++) {
      String keyword = getKeyword(index - 1).equals(".") ? "" : getKeyword(index);
      clause = CLAUSE_KEYWORDS.contains(keyword) ? keyword : clause;
      boolean precedesTable =
          keyword.equals("from")
              || keyword.equals("join")
              || (keyword.equals(",") && clause.equals("from"));
      if (precedesTable && getToken(index + 1).isName()) {
        indexes.add(index + 1);
      }
    }
    return indexes;
  }

  /**
   * Returns the index after the operand at {@code index}: a literal, name, call, group or {@code
   * CASE}, with its signs, casts and subscripts.
   */
  public int skipOperand(int index) {
    int nextIndex = index;
    while (hasKeywords(nextIndex, "-") || hasKeywords(nextIndex, "+")) {
      nextIndex++;
    }
    nextIndex = skipGroupOrCase(nextIndex);
    while (true) {
      switch (getKeyword(nextIndex)) {
        case ".", "::" -> nextIndex += 2;
        case "(", "[" -> nextIndex = skipGroup(nextIndex);
        case "filter", "over" -> nextIndex++;
        default -> {
          return Math.min(nextIndex, tokens.size());
        }
      }
    }
  }

  /** Like {@link #skipGroup}, but {@code CASE ... END} is a group too. */
  public int skipGroupOrCase(int index) {
    int depth = 0;
    int nextIndex = index;
    do {
      depth += hasKeywords(nextIndex, "case") ? 1 : hasKeywords(nextIndex, "end") ? -1 : 0;
      nextIndex = skipGroup(nextIndex);
    } while (depth > 0 && nextIndex < tokens.size());
    return nextIndex;
  }

  /** Returns the index after the token at {@code index}, or after the group that it opens. */
  public int skipGroup(int index) {
    int depth = 0;
    int nextIndex = index;
    do {
      switch (getKeyword(nextIndex++)) {
        case "(", "[" -> depth++;
        case ")", "]" -> depth--;
        default -> {}
      }
    } while (depth > 0 && nextIndex < tokens.size());
    return nextIndex;
  }
}
