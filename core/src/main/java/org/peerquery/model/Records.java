package org.peerquery.model;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names the records of stored rows.
 *
 * <p>Each table has a <i>record column</i> after its published ones. Its cell is the record's id,
 * {@link #SEPARATOR}, and its URL or nothing. A peer computes it without its own name, which {@link
 * #formatPrefix} supplies.
 */
public final class Records {
  /** Occurs neither in an id nor in a URL. */
  public static final String SEPARATOR = "\n";

  /** Takes the id from a record cell. */
  public static final ValueFunction ID_PART =
      new ValueFunction.ParseText(List.of("", SEPARATOR, ""), 0);

  private static final char SEPARATOR_CHARACTER = '\n';
  private static final Pattern WEB_URL = Pattern.compile("(?i)https?://[^\\s\\p{Cc}\"<>]+");
  private static final int DIGEST_BYTES = 16;
  private static final int RECORD_CAPACITY = 64;
  private static final HexFormat UPPER_CASE_HEX = HexFormat.of().withUpperCase();

  /** By ASCII code. {@code URLEncoder} took most of the time of a record without a key. */
  private static final boolean[] IS_UNRESERVED = new boolean[128];

  static {
    for (int code = 0; code < IS_UNRESERVED.length; code++) {
      IS_UNRESERVED[code] = Character.isLetterOrDigit(code) || "-._~".indexOf(code) >= 0;
    }
  }

  /** Finds a stored row by its primary key. */
  public interface RowFinder<E extends Exception> {
    @Nullable Row findRow(ColumnId primaryKey, Object value) throws E;
  }

  /** Numbers the equal rows that one read of a table returns. */
  public interface RowNumbering {
    /** Returns 1 for the first row with {@code digest}, 2 for the second, and so on. */
    int assignOrdinal(byte[] digest);
  }

  private Records() {}

  /** Returns a numbering for rows that are all in the heap. */
  public static RowNumbering createNumbering() {
    Map<ByteBuffer, Integer> counts = new HashMap<>();
    return digest -> counts.merge(ByteBuffer.wrap(digest), 1, Integer::sum);
  }

  /** Returns whether {@code row} has no record key, so that an equal row is another record. */
  public static boolean lacksKey(Table table, Row row) {
    List<Integer> key = table.getRecordKey();
    for (int column : key) {
      if (row.get(column) == null) {
        return true;
      }
    }
    return key.isEmpty();
  }

  public static String formatPrefix(String peer) {
    return peer + "/";
  }

  public static String getPeer(String recordId) {
    return recordId.substring(0, recordId.indexOf('/'));
  }

  /**
   * Returns the peer and table with which {@code recordId} begins, such as {@code weimar/letter}.
   */
  public static String getOrigin(String recordId) {
    int end = recordId.indexOf('/', recordId.indexOf('/') + 1);
    return end < 0 ? recordId : recordId.substring(0, end);
  }

  /**
   * Returns the primary key of another table that the {@code records} entry of a table references,
   * or null. The rows of a code table are known without other tables, and so have their own
   * records.
   */
  public static @Nullable ColumnId findParentKey(Layout layout, int tableIndex) {
    Table table = layout.tables().get(tableIndex);
    ColumnId parent =
        table.recordColumns().size() == 1 && !table.isCodeTable()
            ? layout.findReference(new ColumnId(tableIndex, table.recordColumns().getFirst()))
            : null;
    return parent != null
            && parent.tableIndex() != tableIndex
            && layout
                .tables()
                .get(parent.tableIndex())
                .primaryKey()
                .equals(List.of(parent.columnIndex()))
        ? parent
        : null;
  }

  /** Returns the record cell of the stored {@code row}, without the peer's prefix. */
  public static <E extends Exception> String formatRecord(
      Layout layout, int tableIndex, Row row, RowFinder<E> finder, RowNumbering numbering)
      throws E {
    int ownerIndex = tableIndex;
    Row owner = row;
    boolean hasParent = false;
    // The bound ends a cycle of references.
    for (int depth = 0; depth < layout.tables().size(); depth++) {
      ColumnId parentKey = findParentKey(layout, ownerIndex);
      Object value =
          parentKey == null
              ? null
              : owner.get(layout.tables().get(ownerIndex).recordColumns().getFirst());
      Row parent = parentKey == null || value == null ? null : finder.findRow(parentKey, value);
      if (parentKey == null || parent == null) {
        break;
      }
      ownerIndex = parentKey.tableIndex();
      owner = parent;
      hasParent = true;
    }
    // A parent has a primary key, so no row equals it.
    return formatOwnRecord(layout.tables().get(ownerIndex), owner, hasParent ? _ -> 1 : numbering);
  }

  /** Returns the record cell of a row that has no parent, without the peer's prefix. */
  public static String formatOwnRecord(Table table, Row row, RowNumbering numbering) {
    StringBuilder cell = new StringBuilder(RECORD_CAPACITY);
    cell.append(table.name().replace(SEPARATOR_CHARACTER, ' '));
    if (lacksKey(table, row)) {
      byte[] digest = computeDigest(table, row);
      int ordinal = numbering.assignOrdinal(digest);
      cell.append('/').append(HexFormat.of().formatHex(digest));
      if (ordinal > 1) {
        cell.append(':').append(ordinal);
      }
    } else {
      List<Integer> key = table.getRecordKey();
      for (int index = 0; index < key.size(); index++) {
        appendEncoded(cell.append('/'), Objects.requireNonNull(row.get(key.get(index))));
      }
    }
    cell.append(SEPARATOR_CHARACTER);
    String template = table.linkTemplate();
    if (template != null) {
      appendLink(cell, template, table, row);
    }
    return cell.toString();
  }

  /** Other members' pages show a link, so no scheme such as {@code javascript:} is accepted. */
  public static boolean isWebUrl(String text) {
    return WEB_URL.matcher(text).matches();
  }

  /**
   * Appends nothing if a cell that {@code template} names is NULL. A template that is only a
   * placeholder names the column with the whole URL.
   */
  private static void appendLink(StringBuilder output, String template, Table table, Row row) {
    int initialLength = output.length();
    int copiedLength = 0;
    for (int end = template.indexOf('}'); end >= 0; end = template.indexOf('}', end + 1)) {
      int start = template.lastIndexOf('{', end);
      if (start < 0 || template.indexOf('}', start) < end) {
        continue;
      }
      int column = findColumn(table, template.substring(start + 1, end));
      Object cell = column < 0 ? null : row.get(column);
      if (cell == null) {
        output.setLength(initialLength);
        return;
      }
      if (start == 0 && end == template.length() - 1) {
        output.append(cell instanceof String url && isWebUrl(url) ? url : "");
        return;
      }
      appendEncoded(
          output.append(template.substring(copiedLength, start).replace(SEPARATOR, "")), cell);
      copiedLength = end + 1;
    }
    output.append(template.substring(copiedLength).replace(SEPARATOR, ""));
  }

  private static int findColumn(Table table, String name) {
    for (int column = 0; column < table.columns().size(); column++) {
      if (table.columns().get(column).name().equals(name)) {
        return column;
      }
    }
    return -1;
  }

  /** Percent-encodes all but the unreserved characters of RFC 3986. */
  private static StringBuilder appendEncoded(StringBuilder output, Object value) {
    if (value instanceof Long number) {
      return output.append(number.longValue());
    }
    byte[] bytes = Values.formatValue(value).getBytes(StandardCharsets.UTF_8);
    byte[] encoded = new byte[3 * bytes.length];
    int length = 0;
    for (byte each : bytes) {
      if (each >= 0 && IS_UNRESERVED[each]) {
        encoded[length++] = each;
      } else {
        encoded[length++] = '%';
        encoded[length++] = (byte) UPPER_CASE_HEX.toHighHexDigit(each);
        encoded[length++] = (byte) UPPER_CASE_HEX.toLowHexDigit(each);
      }
    }
    return output.append(new String(encoded, 0, length, StandardCharsets.ISO_8859_1));
  }

  private static byte[] computeDigest(Table table, Row row) {
    StringBuilder cells = new StringBuilder();
    for (int column = 0; column < table.columns().size(); column++) {
      Object cell = row.get(column);
      (cell == null ? cells.append('!') : appendEncoded(cells, cell)).append('/');
    }
    try {
      byte[] digest =
          MessageDigest.getInstance("SHA-256")
              .digest(cells.toString().getBytes(StandardCharsets.UTF_8));
      return Arrays.copyOf(digest, DIGEST_BYTES);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this JVM lacks SHA-256", e);
    }
  }
}
