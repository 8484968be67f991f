package org.peerquery.trace;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Records;
import org.peerquery.model.Row;

/**
 * One derivation of a row of an answer.
 *
 * @param paths the row follows from these together, and not without any one of them
 * @param records the records of the query's tables in this derivation
 */
public record Trace(
    List<Path> paths,
    List<RecordName> records,
    List<StoredRows> storedRows,
    List<String> warnings) {
  /** The {@code mappings} from the asking peer outward to {@code peer}, which stores the rows. */
  public record Path(String peer, List<String> mappings) {}

  /** The {@code cell} of a {@link Records record column}. */
  public record RecordName(String cell) {
    public String getId() {
      return cell.substring(0, cell.indexOf(Records.SEPARATOR));
    }

    public @Nullable String getUrl() {
      String url = cell.substring(getId().length() + Records.SEPARATOR.length());
      return url.isEmpty() ? null : url;
    }
  }

  public record StoredRows(String peer, String table, List<String> columns, List<Row> rows) {}
}
