package org.peerquery.storage.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.catalog.Schema;
import org.peerquery.storage.connector.Cursor;
import org.peerquery.storage.connector.Probe;
import org.peerquery.storage.connector.Session;

final class RecordCursorTest {
  @TempDir Path directory;

  /** A server reads an ordered probe in pages, which can overlap among rows of one sort value. */
  @ParameterizedTest
  @CsvSource({"ASCENDING_RANGE, 1", "DESCENDING_RANGE, 1", "RANGE, 2"})
  void repeatedRowIsAnotherRecordUnlessTheProbeIsOrdered(Probe.Kind kind, int expectedRecordCount)
      throws Exception {
    Schema schema =
        SqliteFixture.createCatalog(directory, "CREATE TABLE t (n INTEGER)", "tables: all")
            .getSchema();
    Session session =
        (Session)
            Proxy.newProxyInstance(
                Session.class.getClassLoader(),
                new Class<?>[] {Session.class},
                (_, _, _) -> new RepeatingCursor());
    Probe probe = new Probe(kind, 0, List.of(1L, 9L));
    List<Object> records = new ArrayList<>();
    try (ProbeRowNumbering numbering = new ProbeRowNumbering(1);
        Cursor cursor =
            new RecordCursor(session, schema, 0, probe, numbering, /* budget= */ null)) {
      while (cursor.advanceRow()) {
        records.add(cursor.readValue(1));
      }
    }
    assertThat(records).hasSize(2);
    assertThat(records.stream().distinct()).hasSize(expectedRecordCount);
  }

  /** Returns one row twice. */
  private static final class RepeatingCursor implements Cursor {
    private int rowCount;

    @Override
    public boolean advanceRow() {
      return ++rowCount <= 2;
    }

    @Override
    public Object readValue(int column) {
      return 4L;
    }

    @Override
    public void close() {}
  }
}
