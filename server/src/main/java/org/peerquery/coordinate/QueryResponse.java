package org.peerquery.coordinate;

import org.jspecify.annotations.Nullable;
import org.peerquery.coordinate.coverage.CoverageReference;

/**
 * The body of the successful response to a {@link QueryRequest}.
 *
 * @param body UTF-8 JSON, in gzip format if {@code gzipped}
 * @param reference what the body omits, if the request asked for that form
 */
@SuppressWarnings(
    "ArrayRecordComponent") // The body is passed on without a copy and never compared.
public record QueryResponse(byte[] body, boolean gzipped, @Nullable CoverageReference reference) {
  public QueryResponse(byte[] body, boolean gzipped) {
    this(body, gzipped, null);
  }
}
