package org.peerquery.coordinate;

/**
 * The body of the successful response to a {@link QueryRequest}.
 *
 * @param body UTF-8 JSON, in gzip format if {@code gzipped}
 */
@SuppressWarnings(
    "ArrayRecordComponent") // The body is passed on without a copy and never compared.
public record QueryResponse(byte[] body, boolean gzipped) {}
