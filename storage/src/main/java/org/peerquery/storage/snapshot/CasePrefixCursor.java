package org.peerquery.storage.snapshot;

import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Interval;
import org.peerquery.model.ValueType;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.PatternProbes;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.Session;

/**
 * The rows of a {@link Probe.Kind#CASE_PREFIX}. It reads the index in order, and skips from a text
 * without the prefix to the next case variant of the prefix. That takes about one lookup for each
 * character.
 */
public final class CasePrefixCursor implements Cursor {
  private final Session session;
  private final PublishedTable table;
  private final BitSet columns;
  private final int column;

  /** For each character of the prefix, its cases in ascending order. */
  private final List<int[]> cases = new ArrayList<>();

  /** Null after the last row. */
  private @Nullable Cursor cursor;

  public CasePrefixCursor(Session session, PublishedTable table, BitSet columns, Probe probe)
      throws SQLException {
    this.session = session;
    this.table = table;
    this.column = probe.column();
    this.columns = (BitSet) columns.clone();
    this.columns.set(column);
    String prefix = (String) Objects.requireNonNull(probe.parameters().getFirst());
    for (int index = 0, byteCount = 0; index < prefix.length(); ) {
      String character = Character.toString(prefix.codePointAt(index));
      index += character.length();
      List<String> variants = PatternProbes.listCaseVariants(character);
      int[] codePoints = new int[variants.size()];
      Arrays.setAll(codePoints, variant -> variants.get(variant).codePointAt(0));
      Arrays.sort(codePoints);
      String longest = Character.toString(codePoints[codePoints.length - 1]);
      byteCount += longest.getBytes(StandardCharsets.UTF_8).length;
      // The index of a long text orders only its first bytes, and ends each key with a NUL.
      if (codePoints[0] == 0 || byteCount > StoreSchema.INDEXED_PREFIX_BYTES) {
        break;
      }
      cases.add(codePoints);
    }
    skipTo(findLaterVariant("", 0, 0));
  }

  @Override
  public boolean advanceRow() throws SQLException {
    while (cursor != null && cursor.advanceRow()) {
      String text = (String) Objects.requireNonNull(cursor.readValue(column));
      String variant = findLaterVariant(text, 0, 0);
      if (variant != null && text.startsWith(variant)) {
        return true;
      }
      skipTo(variant);
    }
    return false;
  }

  @Override
  public @Nullable Object readValue(int readColumn) throws SQLException {
    return Objects.requireNonNull(cursor).readValue(readColumn);
  }

  @Override
  public void close() throws SQLException {
    skipTo(null);
  }

  /**
   * Returns the least variant that {@code text} begins with or sorts before, among those that begin
   * with its first {@code position} code points, which end at {@code offset}. Null if there is
   * none.
   */
  private @Nullable String findLaterVariant(String text, int position, int offset) {
    if (position == cases.size()) {
      return text.substring(0, offset);
    }
    int actual = offset < text.length() ? text.codePointAt(offset) : -1;
    for (int codePoint : cases.get(position)) {
      if (codePoint > actual) {
        StringBuilder variant = new StringBuilder(text.substring(0, offset));
        variant.appendCodePoint(codePoint);
        for (int later = position + 1; later < cases.size(); later++) {
          variant.appendCodePoint(cases.get(later)[0]);
        }
        return variant.toString();
      }
      String variant =
          codePoint == actual
              ? findLaterVariant(text, position + 1, offset + Character.charCount(actual))
              : null;
      if (variant != null) {
        return variant;
      }
    }
    return null;
  }

  private void skipTo(@Nullable String low) throws SQLException {
    Cursor closing = cursor;
    cursor = null;
    if (closing != null) {
      closing.close();
    }
    if (low != null) {
      List<@Nullable Object> bounds =
          SnapshotProbes.convertBounds(ValueType.TEXT, new Interval(low, true, null, false));
      cursor =
          session.openCursor(table, columns, new Probe(Probe.Kind.ASCENDING_RANGE, column, bounds));
    }
  }
}
