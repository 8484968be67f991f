package org.peerquery.storage.operator;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.EncodedSubquery;
import org.peerquery.logic.GoalCodec;
import org.peerquery.logic.MergedSubquery;
import org.peerquery.storage.catalog.Schema;
import org.peerquery.storage.lookup.IndexLayout;

/**
 * Compiled subqueries of one schema. A subquery is kept only when it is seen for the second time,
 * so one-off shapes evict nothing and die young. A record fetch is kept at once. Used by one
 * thread.
 */
public final class SubqueryCache {
  private static final int MAX_ENCODED_BYTES = 64 << 10;
  private static final int RECENT_HASH_COUNT = 1024;

  private final Schema schema;
  private final IndexLayout layout;

  private final LinkedHashMap<EncodedSubquery, CompiledSubquery> entries =
      new LinkedHashMap<>(64, 0.75f, true);
  private final int[] recentHashes = new int[RECENT_HASH_COUNT];
  private int encodedBytes;

  public SubqueryCache(Schema schema) {
    this.schema = schema;
    this.layout = IndexLayout.ofSchema(schema);
  }

  @SuppressWarnings("ReferenceEquality") // A catalog replaces its schema only after a change.
  public boolean belongsTo(Schema current) {
    return schema == current;
  }

  public @Nullable CompiledSubquery findSubquery(EncodedSubquery encoded) {
    return entries.get(encoded);
  }

  /** Returns null if {@code encoded} was planned for another layout. */
  public @Nullable CompiledSubquery compileSubquery(EncodedSubquery encoded) {
    MergedSubquery subquery = GoalCodec.decodeMergedSubquery(encoded);
    if (subquery.layoutFingerprint() != schema.fingerprint()) {
      return null;
    }
    CompiledSubquery compiled = new CompiledSubquery(subquery, layout);
    int hashIndex = Math.floorMod(encoded.hashCode(), RECENT_HASH_COUNT);
    if (subquery.locatorColumnCount() > 0 || recentHashes[hashIndex] == encoded.hashCode()) {
      entries.put(encoded, compiled);
      encodedBytes += encoded.getBytes().length;
      while (encodedBytes > MAX_ENCODED_BYTES) {
        encodedBytes -= entries.pollFirstEntry().getKey().getBytes().length;
      }
    }
    recentHashes[hashIndex] = encoded.hashCode();
    return compiled;
  }

  public Schema getSchema() {
    return schema;
  }
}
