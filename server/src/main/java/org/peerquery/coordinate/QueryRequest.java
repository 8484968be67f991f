package org.peerquery.coordinate;

/**
 * A request as it arrived, which only the peer that coordinates it decodes in full.
 *
 * @param asker the peer at which the request arrived, whose layout the SQL reads
 * @param body the UTF-8 JSON of the HTTP request
 * @param arrivalNanos the {@link System#nanoTime} from which the timeout counts
 * @param acceptsGzip whether the response may be compressed
 */
@SuppressWarnings(
    "ArrayRecordComponent") // The body is passed on without a copy and never compared.
public record QueryRequest(
    Kind kind, String asker, byte[] body, long arrivalNanos, boolean acceptsGzip) {
  /** {@code POST /v1/query} or {@code POST /v1/explain}, which take the same body. */
  public enum Kind {
    QUERY,
    EXPLAIN
  }
}
