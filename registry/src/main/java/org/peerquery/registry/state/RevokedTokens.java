package org.peerquery.registry.state;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Objects;

/**
 * The encoding of a member's revoked personal tokens in the registry: numbered pages of ids, to
 * which ids are only added. An id is the first 64 bits of a token's digest.
 *
 * <p>A page is an advisory {@link Change.SuspensionChange} under a name that no mapping can have.
 * Every release stores, serves and recovers such a revision, and ignores it in the graph. A new
 * kind of change would stop each older voter and each older member that follows the graph.
 */
public final class RevokedTokens {
  /** The ids that a member can save for itself, and again for all other members together. */
  public static final int MAX_ID_COUNT = 1 << 17;

  /** A revocation replaces the last page, so this bounds what it adds to the history. */
  public static final int IDS_PER_PAGE = 512;

  private static final String KEY_PREFIX = "revoked-tokens/";

  private RevokedTokens() {}

  public static Change.Key createKey(String owner, int pageIndex) {
    return new Change.Key(Change.Kind.SUSPENSION, KEY_PREFIX + owner + "/" + pageIndex);
  }

  public static boolean isPage(Change change) {
    return change instanceof Change.SuspensionChange page && page.mapping().startsWith(KEY_PREFIX);
  }

  /** Returns the member whose tokens {@code page} revokes. */
  public static String getOwner(Change page) {
    String name = page.getKey().name();
    return name.substring(KEY_PREFIX.length(), name.lastIndexOf('/'));
  }

  public static Change encodePage(String owner, int pageIndex, List<Long> ids) {
    ByteBuffer bytes = ByteBuffer.allocate(ids.size() * Long.BYTES);
    ids.forEach(bytes::putLong);
    return new Change.SuspensionChange(
        createKey(owner, pageIndex).name(),
        Base64.getEncoder().encodeToString(bytes.array()),
        /* isAdvisory= */ true);
  }

  public static List<Long> decodePage(Change page) {
    byte[] bytes =
        Base64.getDecoder()
            .decode(Objects.requireNonNull(((Change.SuspensionChange) page).problem()));
    long[] ids = new long[bytes.length / Long.BYTES];
    ByteBuffer.wrap(bytes).asLongBuffer().get(ids);
    return Arrays.stream(ids).boxed().toList();
  }
}
