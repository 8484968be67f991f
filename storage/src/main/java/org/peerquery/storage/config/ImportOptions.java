package org.peerquery.storage.config;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ValueType;

/**
 * How to read spreadsheets. A null setting is taken from each file, if that is unambiguous.
 *
 * @param quoting whether quotes enclose cells
 * @param allowsShortRows whether a row may omit its empty last cells
 * @param hasHeader false if the first row is a record
 * @param sheets the sheets of workbooks to import, or none for all that are visible
 * @param types overrides by {@code table.column}
 */
public record ImportOptions(
    Charset encoding,
    @Nullable Character delimiter,
    @Nullable Boolean quoting,
    boolean allowsShortRows,
    boolean hasHeader,
    @Nullable Integer headerLine,
    @Nullable Character decimalSeparator,
    @Nullable String datePattern,
    List<String> sheets,
    Map<String, ValueType> types) {
  public static final ImportOptions DEFAULT =
      new ImportOptions(
          StandardCharsets.UTF_8, null, null, false, true, null, null, null, List.of(), Map.of());

  /** Throws {@link IllegalArgumentException} with the name of the command line option. */
  public ImportOptions {
    if (decimalSeparator != null && ".,".indexOf(decimalSeparator) < 0) {
      throw new IllegalArgumentException("--decimal-separator must be a point or a comma.");
    }
    if (delimiter != null && "\"\r\n".indexOf(delimiter) >= 0) {
      throw new IllegalArgumentException("--delimiter cannot be a quote or a line break.");
    }
    if (headerLine != null && headerLine < 1) {
      throw new IllegalArgumentException(
          "--header-line must be at least 1, but is " + headerLine + ".");
    }
    if (headerLine != null && !hasHeader) {
      throw new IllegalArgumentException("--header-line and --no-header exclude each other.");
    }
  }

  /**
   * Lists what differs from the default, by its key under {@code source}. The catalog has the
   * types.
   */
  public Map<String, Object> listSettings() {
    Map<String, Object> settings = new LinkedHashMap<>();
    BiConsumer<String, @Nullable Object> addSetting =
        (key, value) -> {
          if (value != null) {
            settings.put(key, value);
          }
        };
    addSetting.accept("encoding", encoding.equals(DEFAULT.encoding) ? null : encoding);
    addSetting.accept("delimiter", delimiter);
    addSetting.accept("quoting", quoting);
    addSetting.accept("short_rows", allowsShortRows ? true : null);
    addSetting.accept("no_header", hasHeader ? null : true);
    addSetting.accept("header_line", headerLine);
    addSetting.accept("decimal_separator", decimalSeparator);
    addSetting.accept("date_format", datePattern);
    addSetting.accept("sheets", sheets.isEmpty() ? null : sheets);
    return settings;
  }
}
