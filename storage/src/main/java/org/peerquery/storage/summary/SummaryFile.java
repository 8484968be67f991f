package org.peerquery.storage.summary;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Values;
import org.peerquery.storage.catalog.PublishedColumn;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.Schema;
import org.peerquery.storage.connector.sqlite.SqliteFileWatch.Version;
import org.peerquery.wire.ByteReader;
import org.peerquery.wire.ByteWriter;
import org.peerquery.wire.Checksums;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link DataSummary} across restarts. Without it, a cold JVM would run every subquery of
 * the network while it rebuilds its filters; see journal/real-machines.md.
 *
 * <p>The file holds a key and the summary under one checksum. The key covers all that the filters
 * depend on, and a stable version never recurs. It is only a cache: one that is damaged or has
 * another key is ignored, and a failed write is no error.
 */
public record SummaryFile(Path path) {
  /** Another build or JDK may convert or hash values differently. */
  private static final String BUILD_ID = describeBuild();

  /** Returns null unless the file has the summary of {@code version} under {@code schema}. */
  @Nullable DataSummary loadSummary(Version version, Schema schema) {
    try {
      ByteReader file = new ByteReader(Files.readAllBytes(path));
      long checksum = file.readVarint();
      byte[] payload = file.readBytes();
      ByteReader reader = new ByteReader(payload);
      return checksum == Integer.toUnsignedLong(Checksums.computeChecksum(payload))
              && Arrays.equals(reader.readBytes(), encodeKey(version, schema))
          ? DataSummary.readFrom(reader)
          : null;
    } catch (IOException | PeerQueryException e) {
      LoggerFactory.getLogger(SummaryFile.class).debug("Reading {} failed", path, e);
      return null;
    }
  }

  void saveSummary(Version version, Schema schema, DataSummary summary) {
    ByteWriter writer = new ByteWriter();
    writer.writeBytes(encodeKey(version, schema));
    summary.writeTo(writer);
    byte[] payload = writer.toByteArray();
    ByteWriter file = new ByteWriter();
    file.writeVarint(Integer.toUnsignedLong(Checksums.computeChecksum(payload)));
    file.writeBytes(payload);
    try {
      Files.write(path, file.toByteArray());
    } catch (IOException e) {
      LoggerFactory.getLogger(SummaryFile.class).debug("Writing {} failed", path, e);
    }
  }

  private static byte[] encodeKey(Version version, Schema schema) {
    ByteWriter writer = new ByteWriter();
    writer.writeString(BUILD_ID);
    writer.writeString(Arrays.toString(version.words()));
    writer.writeString(Arrays.toString(version.walWords()));
    for (PublishedTable table : schema.tables()) {
      writer.writeString(table.fromSql());
      writer.writeVarint(table.columns().size());
      for (PublishedColumn column : table.columns()) {
        writer.writeString(column.stored().readSql());
        writer.writeEnum(column.type());
        writer.writeList(
            column.nullValues().stream().map(Values::formatValue).sorted().toList(),
            writer::writeString);
      }
    }
    writer.writeLong(schema.fingerprint());
    return writer.toByteArray();
  }

  private static String describeBuild() {
    File jarFile =
        new File(
            URI.create(
                SummaryFile.class.getProtectionDomain().getCodeSource().getLocation().toString()));
    return Runtime.version() + " " + jarFile.length() + " " + jarFile.lastModified();
  }
}
