package org.peerquery.server.http;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.TextFiles;
import org.peerquery.registry.state.DurableFiles;
import org.peerquery.registry.state.FileStamp;
import org.peerquery.registry.state.RevokedTokens;
import org.peerquery.security.Secrets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The named query tokens of one peer. Only their digests are stored. A new token takes effect once
 * it is on disk, and a revocation at once. A token has 192 random bits, so its digest needs no
 * salt. Thread-safe.
 *
 * <p>A second file lists the ids of the revoked tokens, so that the registry can save them. An id
 * is the first 64 bits of the digest.
 */
public final class PersonalTokens implements Authenticator {
  private static final Logger LOGGER = LoggerFactory.getLogger(PersonalTokens.class);
  private static final int MAX_TOKEN_COUNT = 50_000;
  private static final String NAME_REGEX = "[A-Za-z0-9][A-Za-z0-9._@+-]{0,99}";
  private static final String HEADER = "name\tcreated_at\tsha256";

  /** {@code createdAt} is an ISO 8601 instant. */
  public record Holder(String name, String createdAt, Client client) {
    private Holder(String name, String createdAt) {
      this(name, createdAt, new Client(Access.QUERY, ThreadLocalRandom.current().nextLong()));
    }
  }

  private final Path file;
  private volatile Map<String, Holder> holdersByDigest;

  private final Path revocationFile;

  /** Stored beside the registry's log, so that each backup of that log includes it. */
  private final FileStamp stamp;

  /** Stored beside {@code file}, for a restore that leaves out the registry's directory. */
  private final FileStamp fallbackStamp;

  private final Set<Long> revokedIds = new LinkedHashSet<>();
  private volatile @Nullable String suspensionCause;

  /** Whether {@code file} is a copy whose revocations have not been completed yet. */
  private boolean isRestored;

  /** Whether the files lack a revocation. */
  private boolean hasUnsavedRevocation;

  public PersonalTokens(Path file) {
    this.file = file;
    revocationFile = file.resolveSibling("revoked-tokens");
    Path stateDirectory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    stamp = new FileStamp(file, DurableFiles.resolveRegistryDirectory(stateDirectory));
    fallbackStamp = new FileStamp(file);
    if (Files.exists(revocationFile)) {
      TextFiles.readText(revocationFile)
          .lines()
          .map(String::strip)
          .filter(line -> line.matches("[0-9a-f]{16}"))
          .forEach(line -> revokedIds.add(HexFormat.fromHexDigitsToLong(line)));
    }
    holdersByDigest = Files.notExists(file) ? Map.of() : omitRevoked(readFile(file), revokedIds);
    try {
      isRestored =
          !holdersByDigest.isEmpty() && (stamp.isSaved() ? stamp : fallbackStamp).isFileRestored();
    } catch (IOException e) {
      isRestored = true;
    }
  }

  @Override
  public Client authenticateToken(String token) {
    // The cause is read first, since the revocations are applied before it is cleared.
    String cause = suspensionCause;
    Holder holder = holdersByDigest.get(computeDigest(token));
    if (holder != null && cause != null) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE,
          "this peer has just started, and accepts personal tokens once a majority of the voters has reported the revoked ones; retry later. Cause: "
              + cause);
    }
    return holder == null ? Client.ANONYMOUS : holder.client();
  }

  /** Until {@link #resumeTokens}, a stored token gets {@link ErrorCode#UNAVAILABLE}. */
  public void suspendTokens(String cause) {
    suspensionCause = cause;
  }

  /** Call it once all revocations are applied. */
  public synchronized void resumeTokens() {
    suspensionCause = null;
    isRestored = false;
    // The stamp vouches for the file, so that must have the applied revocations first.
    if (!hasUnsavedRevocation) {
      saveStamp();
    }
  }

  /** Returns whether the token file was replaced since this peer last wrote it. */
  public synchronized boolean isRestored() {
    return isRestored;
  }

  /** Returns the ids of the revoked tokens, oldest first. */
  public synchronized List<Long> listRevokedIds() {
    return List.copyOf(revokedIds);
  }

  /**
   * Revokes the tokens with {@code ids}, and returns their names. {@link #saveRevocations} writes
   * them.
   */
  public synchronized List<String> applyRevocations(Set<Long> ids) {
    List<String> names = new ArrayList<>();
    holdersByDigest.forEach(
        (digest, holder) -> {
          if (ids.contains(computeId(digest))) {
            revokedIds.add(computeId(digest));
            names.add(holder.name());
          }
        });
    holdersByDigest = omitRevoked(holdersByDigest, ids);
    hasUnsavedRevocation |= !names.isEmpty();
    return names;
  }

  public List<Holder> listHolders() {
    return holdersByDigest.values().stream()
        .sorted(Comparator.comparing(Holder::name, String.CASE_INSENSITIVE_ORDER))
        .toList();
  }

  /** Returns a new token, which cannot be read again. */
  public synchronized String createToken(String name) {
    if (!name.matches(NAME_REGEX)) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          "name must start with an ASCII letter or digit, and have at most 100 of those and . _ @ + -, as an email address does");
    }
    if (holdersByDigest.values().stream().anyMatch(other -> other.name().equalsIgnoreCase(name))) {
      throw new PeerQueryException(
          ErrorCode.NAME_TAKEN,
          "a token named '" + name + "' exists; revoke it first, or choose another name");
    }
    if (holdersByDigest.size() >= MAX_TOKEN_COUNT) {
      throw new PeerQueryException(
          ErrorCode.TOO_LARGE,
          "this peer has reached the limit of " + MAX_TOKEN_COUNT + " tokens; revoke unused ones");
    }
    if (holdersByDigest.size() + revokedIds.size() >= RevokedTokens.MAX_ID_COUNT) {
      throw new PeerQueryException(
          ErrorCode.TOO_LARGE,
          "this peer has created "
              + RevokedTokens.MAX_ID_COUNT
              + " tokens, including revoked ones, and the registry could not save the revocation of another");
    }
    String token = Secrets.generateToken();
    Map<String, Holder> changed = new HashMap<>(holdersByDigest);
    changed.put(
        computeDigest(token),
        new Holder(name, Instant.now().truncatedTo(ChronoUnit.SECONDS).toString()));
    saveHolders(changed);
    return token;
  }

  /** Returns whether {@code name} had a token. It is refused even if the disk fails. */
  public synchronized boolean revokeToken(String name) {
    Map<String, Holder> changed = new HashMap<>(holdersByDigest);
    if (!changed.values().removeIf(holder -> holder.name().equalsIgnoreCase(name))) {
      return false;
    }
    holdersByDigest.keySet().stream()
        .filter(digest -> !changed.containsKey(digest))
        .forEach(digest -> revokedIds.add(computeId(digest)));
    holdersByDigest = changed;
    hasUnsavedRevocation = true;
    try {
      saveRevocations();
    } catch (PeerQueryException e) {
      // The registry's copy suffices, since each start reads it.
      LOGGER.warn("A revocation is in force, but not on this disk yet: {}", e.getMessage());
    }
    return true;
  }

  /** Writes the revocations that the files lack. */
  public synchronized void saveRevocations() {
    if (hasUnsavedRevocation) {
      saveHolders(holdersByDigest);
    }
  }

  private void saveHolders(Map<String, Holder> changed) {
    StringBuilder text = new StringBuilder(HEADER).append('\n');
    changed.forEach(
        (digest, holder) ->
            text.append(String.join("\t", holder.name(), holder.createdAt(), digest)).append('\n'));
    if (!revokedIds.isEmpty()) {
      writeFile(
          revocationFile,
          revokedIds.stream()
              .map(id -> HexFormat.of().toHexDigits(id) + "\n")
              .collect(Collectors.joining()));
    }
    writeFile(file, text.toString());
    holdersByDigest = changed;
    hasUnsavedRevocation = false;
    if (!isRestored) {
      saveStamp();
    }
  }

  private void saveStamp() {
    try {
      stamp.saveStamp();
      fallbackStamp.saveStamp();
    } catch (IOException e) {
      LOGGER.warn("The next start treats {} as restored: {}", file, e.toString());
    }
  }

  private void writeFile(Path path, String text) {
    try {
      if (path.equals(file) && !isRestored) {
        stamp.replaceFile(target -> Secrets.writeSecretFile(target, text));
      } else {
        Secrets.writeSecretFile(path, text);
      }
    } catch (IOException exception) {
      throw new PeerQueryException(
          ErrorCode.OUTCOME_UNKNOWN,
          "cannot write " + path + " (" + exception + "); repair that and repeat the request",
          exception);
    }
  }

  private static Map<String, Holder> omitRevoked(Map<String, Holder> holders, Set<Long> ids) {
    Map<String, Holder> remaining = new HashMap<>(holders);
    remaining.keySet().removeIf(digest -> ids.contains(computeId(digest)));
    return remaining;
  }

  private static long computeId(String digest) {
    return ByteBuffer.wrap(Base64.getUrlDecoder().decode(digest)).getLong();
  }

  private static Map<String, Holder> readFile(Path file) {
    List<String> lines = TextFiles.readText(file).replace("\uFEFF", "").lines().toList();
    Map<String, Holder> holders = new HashMap<>();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).strip();
      String[] fields = line.split("\t", -1);
      if (fields.length == 3 && fields[2].matches("[\\w-]{43}")) {
        holders.put(fields[2], new Holder(fields[0], fields[1]));
      } else if (!line.isEmpty() && !line.equals(HEADER)) {
        throw new PeerQueryException(
            ErrorCode.INVALID_CONFIGURATION,
            "%s:%d: expected a name, a time and a digest between tabs; delete the line, and create that token again"
                .formatted(file, index + 1));
      }
    }
    return holders;
  }

  private static String computeDigest(String token) {
    return Secrets.computeDigest(token.getBytes(StandardCharsets.UTF_8));
  }
}
