package org.peerquery.spreadsheet;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ValueType;

/**
 * How to read CSV files. A null setting is inferred from each file.
 *
 * @param types overrides by {@code table.column}
 */
public record ImportOptions(
    Charset encoding,
    @Nullable Character delimiter,
    @Nullable Integer headerLine,
    @Nullable Character decimalSeparator,
    @Nullable String datePattern,
    Map<String, ValueType> types) {
  public static final ImportOptions DEFAULT =
      new ImportOptions(StandardCharsets.UTF_8, null, null, null, null, Map.of());
}
