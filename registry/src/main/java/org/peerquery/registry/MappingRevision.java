package org.peerquery.registry;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * One saved state of a mapping.
 *
 * @param version the graph version that this revision created
 * @param sql the text as submitted, or null if this revision deleted the mapping
 * @param author the authenticated peer that requested the change
 * @param savedAt the wall clock of the registry leader, for display and retention only
 * @param suspensionReason not null if this revision suspended the mapping
 */
public record MappingRevision(
    String name,
    long version,
    String source,
    String target,
    @Nullable String sql,
    String author,
    Instant savedAt,
    @Nullable String suspensionReason) {}
