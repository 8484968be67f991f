package org.peerquery.coordinate;

/**
 * A request as it arrived, which only the peer that coordinates it decodes in full.
 *
 * @param asker the peer at which the request arrived, whose layout the SQL reads
 * @param clientId equal for the requests that have one share of the asker's admission
 * @param body the UTF-8 JSON of the HTTP request
 * @param arrivalNanos the {@link System#nanoTime} from which the timeout counts
 * @param acceptsGzip whether the response may be compressed
 */
@SuppressWarnings(
    "ArrayRecordComponent") // The body is passed on without a copy and never compared.
public record QueryRequest(
    Kind kind, String asker, long clientId, byte[] body, long arrivalNanos, boolean acceptsGzip) {
  /** The client of the peer's query token, and of a peer whose release has no clients. */
  public static final long DEFAULT_CLIENT_ID = 0;

  public QueryRequest(
      Kind kind, String asker, byte[] body, long arrivalNanos, boolean acceptsGzip) {
    this(kind, asker, DEFAULT_CLIENT_ID, body, arrivalNanos, acceptsGzip);
  }

  /** {@code POST /v1/query}, {@code /v1/explain} or {@code /v1/trace}, which take the same body. */
  public enum Kind {
    QUERY,
    EXPLAIN,
    TRACE
  }
}
