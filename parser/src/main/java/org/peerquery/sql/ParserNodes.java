package org.peerquery.sql;

import static org.peerquery.sql.SqlErrors.createUnsupported;
import static org.peerquery.sql.SqlErrors.quoteExcerpt;

import java.util.Arrays;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.parser.ASTNodeAccess;
import org.peerquery.model.PeerQueryException;

/** Locates JSqlParser's nodes in the SQL text, and refuses those outside the supported subset. */
final class ParserNodes {
  private ParserNodes() {}

  /** Returns the line on which {@code node} starts, or {@code enclosingLine} if it has none. */
  static int findLine(Object node, int enclosingLine) {
    if (node instanceof BinaryExpression binary) {
      return findLine(binary.getLeftExpression(), enclosingLine);
    }
    return node instanceof ASTNodeAccess access
            && access.getASTNode() != null
            && access.getASTNode().jjtGetFirstToken() != null
        ? access.getASTNode().jjtGetFirstToken().beginLine
        : enclosingLine;
  }

  /**
   * Refuses {@code parsed} unless it prints as {@code supportedCopy}, which holds only the parts
   * that the caller translates. So no clause of JSqlParser's many dialects is ever ignored.
   */
  static void requireSameSql(Object parsed, Object supportedCopy, int line, String expectedForm) {
    String actual = parsed.toString();
    String expected = supportedCopy.toString();
    if (!actual.equalsIgnoreCase(expected)) {
      int mismatch = Arrays.mismatch(actual.toCharArray(), expected.toCharArray());
      int wordStart =
          mismatch < actual.length() && actual.charAt(mismatch) == ' '
              ? mismatch + 1
              : actual.lastIndexOf(' ', mismatch) + 1;
      throw createUnsupported(
          line,
          quoteExcerpt(actual.substring(wordStart)) + " is not supported; write " + expectedForm);
    }
  }

  static PeerQueryException createUnsupportedNode(Expression node, int line) {
    return createUnsupported(
        line,
        quoteExcerpt(node)
            + " is not supported; use the subset in docs/sql.md, or a view in peer.yaml");
  }
}
