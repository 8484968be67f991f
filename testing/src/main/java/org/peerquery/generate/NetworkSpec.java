package org.peerquery.generate;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * All that determines the layouts, the mappings and the expected answers of a generated network.
 *
 * @param sharedLetterCount letters per peer whose senders the workload asks for. A database reaches
 *     its size with letters by other persons, so peers of one network may differ in size
 * @param lettersPerPerson the mean number of letters by one person in the whole network
 * @param functionShare the least share of mappings that convert names or identifiers
 */
public record NetworkSpec(
    long seed, int peerCount, int sharedLetterCount, int lettersPerPerson, double functionShare) {
  private static final String FILE_NAME = "generated.json";
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_PEER_COUNT = 1000;
  private static final int MAX_SHARED_LETTER_COUNT = 16_000;
  private static final int MAX_BYTES_PER_LETTER = 600;

  /** Filters and date ranges remove some rows, which leaves a mean of 50 or more per answer. */
  private static final int DEFAULT_LETTERS_PER_PERSON = 53;

  record Manifest(int format, NetworkSpec network) {}

  public NetworkSpec {
    if (peerCount < 3 || peerCount > MAX_PEER_COUNT) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          "the peer count must be from 3 to " + MAX_PEER_COUNT + ", but is " + peerCount);
    }
    if (!(functionShare >= 0 && functionShare <= 0.5)) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          "the function share must be from 0 to 0.5, but is " + functionShare);
    }
  }

  /** Every {@code databaseBytes} of 10 MB or more gives the same specification. */
  public static NetworkSpec createForSize(
      long seed, int peerCount, long databaseBytes, double functionShare) {
    int sharedLetterCount =
        Math.clamp(databaseBytes / MAX_BYTES_PER_LETTER, 1, MAX_SHARED_LETTER_COUNT);
    return new NetworkSpec(
        seed, peerCount, sharedLetterCount, DEFAULT_LETTERS_PER_PERSON, functionShare);
  }

  static boolean hasManifest(Path networkDirectory) {
    return Files.isRegularFile(networkDirectory.resolve(FILE_NAME));
  }

  public static NetworkSpec readManifest(Path networkDirectory) throws IOException {
    Path file = networkDirectory.resolve(FILE_NAME);
    if (!hasManifest(networkDirectory)) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          file + " does not exist; name a directory that 'peerquery generate' wrote");
    }
    Manifest manifest = new ObjectMapper().readValue(file.toFile(), Manifest.class);
    if (manifest.format() != FORMAT_VERSION) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          file
              + " has format "
              + manifest.format()
              + ", but this program reads format "
              + FORMAT_VERSION
              + "; generate the network again");
    }
    return manifest.network();
  }

  void writeManifest(Path networkDirectory) throws IOException {
    new ObjectMapper()
        .writerWithDefaultPrettyPrinter()
        .writeValue(
            networkDirectory.resolve(FILE_NAME).toFile(), new Manifest(FORMAT_VERSION, this));
  }
}
