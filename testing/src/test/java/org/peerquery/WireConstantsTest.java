package org.peerquery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaField;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.model.Row;
import org.peerquery.proto.SummaryProto;
import org.peerquery.storage.SqliteFixture;
import org.peerquery.storage.catalog.Catalog;
import org.peerquery.storage.scheduler.EvaluatorCounters;
import org.peerquery.storage.snapshot.Snapshot;
import org.peerquery.storage.snapshot.SnapshotProgress;
import org.peerquery.storage.snapshot.SnapshotStore;
import org.peerquery.storage.summary.SummaryTransfer;
import org.peerquery.transport.MessageType;
import org.peerquery.wire.PackedValues;

/**
 * Compares what two releases must agree on outside the schemas with constants.txt: the codes of the
 * messages, fixed sizes, packed values and hashes. See docs/wire-format.md.
 */
final class WireConstantsTest {
  private static final Path COMMITTED_FILE = Path.of("protocol/constants.txt");
  private static final Path UPDATED_FILE = Path.of("protocol/target/constants.txt");
  private static final List<String> SHARED_FIELDS =
      List.of(
          "transport.Frame.PROTOCOL_VERSION",
          "transport.Frame.HEADER_BYTES",
          "dispatch.StreamDictionary.ENTRY_OVERHEAD_BYTES",
          "dispatch.StreamDictionary.PEER_CAPACITY_BYTES",
          "dispatch.StreamDictionary.RELAY_CAPACITY_BYTES",
          "mirror.MirrorProtocol.CHUNK_BYTES");

  @TempDir Path directory;

  @Test
  @SuppressWarnings("EnumOrdinal") // The ordinal of a frame kind is its wire value.
  void constantsKeepTheirValues() throws Exception {
    List<MessageType> types = listMessageTypes();
    assertThat(types).extracting(MessageType::code).doesNotHaveDuplicates();
    Set<String> lines = new TreeSet<>(describeSampleSnapshot());
    types.forEach(type -> lines.add("message " + type.name() + " " + type.code()));
    for (String name : SHARED_FIELDS) {
      int dot = name.lastIndexOf('.');
      lines.add(
          "constant "
              + name
              + " "
              + readStaticField(
                  Class.forName("org.peerquery." + name.substring(0, dot))
                      .getDeclaredField(name.substring(dot + 1))));
    }
    for (Object kind : Class.forName("org.peerquery.transport.Frame$Kind").getEnumConstants()) {
      lines.add("frame " + kind + " " + ((Enum<?>) kind).ordinal());
    }
    Files.write(UPDATED_FILE, lines);

    List<String> committedLines = Files.readAllLines(COMMITTED_FILE);
    assertThat(committedLines.stream().filter(line -> !lines.contains(line)))
        .as("values that the previous release relies on; %s has the current ones", UPDATED_FILE)
        .isEmpty();
    assertThat(committedLines)
        .as("new constants; run: cp %s %s", UPDATED_FILE, COMMITTED_FILE)
        .containsAll(lines);
  }

  private static List<MessageType> listMessageTypes() throws ReflectiveOperationException {
    List<MessageType> types = new ArrayList<>();
    for (JavaClass type : ArchitectureTest.CLASSES) {
      for (JavaField field : type.getFields()) {
        if (field.getRawType().isEquivalentTo(MessageType.class)
            && Modifier.isStatic(field.reflect().getModifiers())) {
          types.add((MessageType) readStaticField(field.reflect()));
        }
      }
    }
    return types;
  }

  private static Object readStaticField(Field field) throws IllegalAccessException {
    field.setAccessible(true);
    return field.get(null);
  }

  /** A mirror recomputes the id from the packed rows, and a coordinator probes the filters. */
  private List<String> describeSampleSnapshot() throws Exception {
    Catalog catalog =
        SqliteFixture.createCatalog(
            directory,
            """
            CREATE TABLE letter (id INTEGER PRIMARY KEY, title TEXT, pages INTEGER, weight DECIMAL, sent DATE, is_draft BOOLEAN);
            INSERT INTO letter VALUES (1, 'An Sömmerring', -300, 12.5, '1793-07-23', 1), (2, NULL, 4, NULL, NULL, 0);
            """,
            "tables: all");
    try (SnapshotStore store =
        new SnapshotStore(directory.resolve("snapshots"), new EvaluatorCounters())) {
      Snapshot snapshot = store.exportSnapshot(catalog, null, SnapshotProgress.IGNORED);
      List<String> lines = new ArrayList<>();
      lines.add("sample layout_fingerprint " + snapshot.getLayout().computeFingerprint());
      lines.add("sample snapshot_id " + Snapshot.formatId(snapshot.getId()));
      Row row =
          new Row(
              new Object[] {
                "ö", -300L, new BigDecimal("12.5"), LocalDate.of(1793, 7, 23), true, null
              });
      lines.add(
          "sample packed_row " + HexFormat.of().formatHex(PackedValues.packRow(row).toByteArray()));
      for (SummaryProto.Outline.Filter filter :
          SummaryTransfer.createOutline(snapshot.getSummary()).getFiltersList()) {
        lines.add("sample filter " + filter.getKey() + " " + filter.getBlockHashesList());
      }
      return lines;
    }
  }
}
