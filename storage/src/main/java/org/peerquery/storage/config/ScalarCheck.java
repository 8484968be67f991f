package org.peerquery.storage.config;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.DumperOptions.ScalarStyle;
import org.yaml.snakeyaml.nodes.ScalarNode;

/**
 * Finds the scalars of a file that are valid YAML, but not what their author meant. Each method
 * returns the message, or null.
 */
final class ScalarCheck {
  /** Literals, quoted names and block comments. */
  private static final Pattern QUOTED_SQL =
      Pattern.compile("(?s)'[^']*'|\"[^\"]*\"|`[^`]*`|\\[[^]]*]|(\\$\\w*\\$).*?\\1|/\\*.*?\\*/");

  private static final Pattern TYPOGRAPHIC_QUOTE = Pattern.compile("[\\p{Pi}\\p{Pf}„‚]");
  private static final Pattern TRAILING_COMMENT = Pattern.compile("[ \\t]+(#.*)");

  private final String fileText;

  ScalarCheck(String fileText) {
    this.fileText = fileText;
  }

  /** Checks a name or value, which silently matches nothing if it is misread. */
  static @Nullable String findValueProblem(ScalarNode node) {
    if (node.isPlain() && TYPOGRAPHIC_QUOTE.matcher(node.getValue()).lookingAt()) {
      return "`%s` starts with a typographic quote, which YAML reads as part of the value. Replace such quotes with \", or enclose the value in \" if they belong to it."
          .formatted(node.getValue());
    }
    return null;
  }

  /** Checks a value that is compared with cells, such as {@code Box #2}. */
  @Nullable String findCellProblem(ScalarNode node) {
    String comment = findComment(node);
    return comment.matches("#\\d.*")
        ? "YAML reads `%s` as a comment. Enclose the value in quotes, or write a space after the `#` of a comment."
            .formatted(comment)
        : null;
  }

  /** Checks that no YAML comment starts inside a literal, or at an operator such as {@code #>}. */
  @Nullable String findTruncatedSql(ScalarNode node) {
    String comment = findComment(node);
    return !comment.isEmpty()
            && (comment.startsWith("#>")
                || removeQuoted(node.getValue()).allMatch(text -> text.matches("(?s).*['\"`].*")))
        ? "YAML reads `%s` as a comment, which cuts the SQL short. Write `|` after the colon, and the SQL on the next lines."
            .formatted(comment)
        : null;
  }

  /**
   * YAML joins the lines of all but a literal block, so a comment could swallow the condition that
   * hides rows.
   */
  static @Nullable String findFoldedComment(ScalarNode node, boolean isMariaDb) {
    ScalarStyle style = node.getScalarStyle();
    int firstLine = node.getStartMark().getLine() + (style == ScalarStyle.FOLDED ? 1 : 0);
    int lastLine = node.getEndMark().getLine() - (node.getEndMark().getColumn() == 0 ? 1 : 0);
    return style != ScalarStyle.LITERAL
            && lastLine > firstLine
            && removeQuoted(node.getValue())
                .anyMatch(text -> text.contains("--") || (isMariaDb && text.contains("#")))
        ? "YAML joins this view's lines, so its line comment would hide the SQL after it. Start the view with `|`, or write the comment as `/* ... */`."
        : null;
  }

  /** Returns both readings of a backslash, since that depends on the database's settings. */
  private static Stream<String> removeQuoted(String sql) {
    return Stream.of(sql, sql.replaceAll("\\\\.", "?"))
        .map(text -> QUOTED_SQL.matcher(text).replaceAll("?"));
  }

  /** Returns the YAML comment that ends {@code node} if that has no quotes, or an empty string. */
  private String findComment(ScalarNode node) {
    Matcher comment =
        TRAILING_COMMENT
            .matcher(fileText)
            .region(
                fileText.offsetByCodePoints(0, node.getEndMark().getIndex()), fileText.length());
    return node.isPlain() && comment.lookingAt() ? comment.group(1) : "";
  }
}
