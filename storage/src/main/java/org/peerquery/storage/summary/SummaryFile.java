package org.peerquery.storage.summary;

import static org.peerquery.wire.Messages.parseMessage;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Values;
import org.peerquery.proto.SummaryProto;
import org.peerquery.storage.catalog.PublishedColumn;
import org.peerquery.storage.catalog.PublishedTable;
import org.peerquery.storage.catalog.Schema;
import org.peerquery.storage.connector.StateWatch.Version;
import org.peerquery.wire.Checksums;
import org.peerquery.wire.Messages;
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
      var file = parseMessage(SummaryProto.SummaryFile.parser(), Files.readAllBytes(path));
      if (file.getChecksum() != Checksums.computeChecksum(file.getContent().toByteArray())) {
        return null;
      }
      var content = parseMessage(SummaryProto.SummaryFile.Content.parser(), file.getContent());
      return createKey(version, schema).equals(content.getKeyList())
          ? DataSummary.fromProto(content.getSummary())
          : null;
    } catch (IOException | PeerQueryException e) {
      LoggerFactory.getLogger(SummaryFile.class).debug("Reading {} failed", path, e);
      return null;
    }
  }

  void saveSummary(Version version, Schema schema, DataSummary summary) {
    byte[] content =
        SummaryProto.SummaryFile.Content.newBuilder()
            .addAllKey(createKey(version, schema))
            .setSummary(summary.toProto())
            .build()
            .toByteArray();
    var file =
        SummaryProto.SummaryFile.newBuilder()
            .setChecksum(Checksums.computeChecksum(content))
            .setContent(Messages.wrapBytes(content))
            .build();
    try {
      Files.write(path, file.toByteArray());
    } catch (IOException e) {
      LoggerFactory.getLogger(SummaryFile.class).debug("Writing {} failed", path, e);
    }
  }

  private static List<String> createKey(Version version, Schema schema) {
    List<String> key = new ArrayList<>();
    key.add(BUILD_ID);
    key.add(Objects.requireNonNull(version.findPersistentKey()));
    for (PublishedTable table : schema.tables()) {
      key.add(table.fromSql());
      key.add(table.columns().size() + " columns");
      for (PublishedColumn column : table.columns()) {
        key.add(column.stored().readSql());
        key.add(column.type() + " with " + column.nullValues().size() + " null values");
        column.nullValues().stream().map(Values::formatValue).sorted().forEach(key::add);
      }
    }
    key.add(Long.toString(schema.fingerprint()));
    return key;
  }

  private static String describeBuild() {
    File jarFile =
        new File(
            URI.create(
                SummaryFile.class.getProtectionDomain().getCodeSource().getLocation().toString()));
    return Runtime.version() + " " + jarFile.length() + " " + jarFile.lastModified();
  }
}
