package org.peerquery.rewrite;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import org.peerquery.model.Layout;
import org.peerquery.record.RecordSchema;

/** Interns the record schema of each layout, so that cached records outlast the planner's memos. */
final class RecordSchemas {
  /** Twice the most members of a network. */
  private static final int MAX_SCHEMA_COUNT = 8_192;

  private static final Cache<Long, RecordSchema> SCHEMAS =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .softValues()
          .maximumSize(MAX_SCHEMA_COUNT)
          .build();

  private RecordSchemas() {}

  static RecordSchema getSchema(Layout layout, long layoutFingerprint) {
    return SCHEMAS.get(layoutFingerprint, _ -> new RecordSchema(layout, layoutFingerprint));
  }
}
