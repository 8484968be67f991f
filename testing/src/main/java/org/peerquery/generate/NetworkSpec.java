package org.peerquery.generate;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * All that determines the layouts, the mappings and the expected answers of a generated network.
 *
 * @param sharedLetterCount the mean number of letters per peer whose senders the workload asks for.
 *     A database reaches its size with letters by other persons, so peers of one network may differ
 *     in size
 * @param lettersPerPerson the mean number of letters by a person who is not famous
 * @param functionShare the least share of mappings that convert names or identifiers
 */
public record NetworkSpec(
    long seed,
    int peerCount,
    Profile profile,
    int sharedLetterCount,
    int lettersPerPerson,
    double functionShare) {
  private static final String FILE_NAME = "generated.json";
  private static final int FORMAT_VERSION = 3;
  private static final int MAX_PEER_COUNT = 1000;
  private static final int MAX_SHARED_LETTER_COUNT = 500;
  private static final int BYTES_PER_SHARED_LETTER = 2000;
  private static final int DEFAULT_LETTERS_PER_PERSON = 20;

  record Manifest(int format, NetworkSpec network) {}

  public NetworkSpec {
    if (peerCount < 3 || peerCount > MAX_PEER_COUNT) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          "the peer count must be from 3 to " + MAX_PEER_COUNT + ", but is " + peerCount);
    }
    if (!(functionShare >= 0 && functionShare <= profile.getMaxFunctionShare())) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          "the function share must be from 0 to "
              + profile.getMaxFunctionShare()
              + ", but is "
              + functionShare);
    }
  }

  /** Returns the network that {@code peerquery generate} writes by default. */
  public static NetworkSpec createDefault(long seed, int peerCount) {
    return createForSize(
        seed, peerCount, Profile.HARD, Long.MAX_VALUE, Profile.HARD.getDefaultFunctionShare());
  }

  /** Every {@code databaseBytes} of 1 MB or more gives the same specification. */
  public static NetworkSpec createForSize(
      long seed, int peerCount, Profile profile, long databaseBytes, double functionShare) {
    int sharedLetterCount =
        Math.clamp(databaseBytes / BYTES_PER_SHARED_LETTER, 1, MAX_SHARED_LETTER_COUNT);
    return new NetworkSpec(
        seed, peerCount, profile, sharedLetterCount, DEFAULT_LETTERS_PER_PERSON, functionShare);
  }

  public static boolean hasManifest(Path networkDirectory) {
    return Files.isRegularFile(networkDirectory.resolve(FILE_NAME));
  }

  public static NetworkSpec readManifest(Path networkDirectory) throws IOException {
    Path file = networkDirectory.resolve(FILE_NAME);
    if (!hasManifest(networkDirectory)) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          file + " does not exist; name a directory that 'peerquery generate' wrote");
    }
    ObjectMapper mapper = new ObjectMapper();
    JsonNode manifest = mapper.readTree(file.toFile());
    int format = manifest.path("format").asInt();
    if (format != FORMAT_VERSION) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          file
              + " has format "
              + format
              + ", but this program reads format "
              + FORMAT_VERSION
              + "; generate the network again");
    }
    return mapper.treeToValue(manifest, Manifest.class).network();
  }

  void writeManifest(Path networkDirectory) throws IOException {
    new ObjectMapper()
        .writerWithDefaultPrettyPrinter()
        .writeValue(
            networkDirectory.resolve(FILE_NAME).toFile(), new Manifest(FORMAT_VERSION, this));
  }
}
