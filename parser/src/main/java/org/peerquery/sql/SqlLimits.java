package org.peerquery.sql;

/** The limits on SQL text. They count syntax, never time, so every peer accepts the same texts. */
public final class SqlLimits {
  public static final int MAX_TEXT_LENGTH = 256 * 1024;

  /** Parentheses and CASE expressions inside one another. */
  public static final int MAX_NESTING_DEPTH = 16;

  /** Bounds the depth of operator chains, and with it the stack of every recursive traversal. */
  public static final int MAX_OPERATORS = 400;

  /** Functions and operators inside one another. A chain of AND, OR or || counts once. */
  public static final int MAX_EXPRESSION_DEPTH = 48;

  /** JSqlParser takes quadratic time in the parts of one name. A valid name has at most three. */
  public static final int MAX_NAME_PARTS = 16;

  public static final int MAX_TABLES = 32;
  public static final int MAX_BRANCHES = 32;
  public static final int MAX_OUTPUTS = 512;
  public static final int MAX_RULES = 256;
  public static final int MAX_PATTERN_WORDS = 32;
  public static final int MAX_SEARCHED_COLUMNS = 8;

  /** One character in the pattern of MATCH can have a spelling of 18. */
  public static final int MAX_WORD_PATTERN_LENGTH = 4096;

  /** The lexer scans the rest of the text for each unclosed bracket. Valid SQL stays far below. */
  public static final int MAX_LOOKAHEAD_CHARACTERS = 16 * MAX_TEXT_LENGTH;

  /** The alternatives of one rule's conditions in disjunctive normal form. */
  public static final int MAX_DISJUNCTS = 256;

  /** REPLACE is the one function that can make a literal exponentially longer. */
  public static final int MAX_REPLACED_LITERAL_LENGTH = 1024;

  private SqlLimits() {}
}
