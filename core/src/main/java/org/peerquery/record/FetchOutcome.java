package org.peerquery.record;

import org.jspecify.annotations.Nullable;

/**
 * What the fetches of one key have returned.
 *
 * @param records null if the member could not supply them
 * @param exceededRowLimit the highest row limit with which a fetch has failed, or 0
 */
public record FetchOutcome(@Nullable RecordSet records, int exceededRowLimit) {}
