package org.peerquery.bench;

import com.fasterxml.jackson.databind.MappingIterator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Json;
import org.peerquery.model.PeerQueryException;

/** Reads files that have one JSON object on each line. */
public final class JsonLines {
  private JsonLines() {}

  public static <T> List<T> readFile(Path file, Class<T> type) {
    try (MappingIterator<T> lines = Json.MAPPER.readerFor(type).readValues(file.toFile())) {
      return lines.readAll();
    } catch (IOException e) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION, "cannot read " + file + ": " + e.getMessage(), e);
    }
  }
}
