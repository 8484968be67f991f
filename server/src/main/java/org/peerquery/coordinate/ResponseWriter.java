package org.peerquery.coordinate;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.peerquery.coordinate.coverage.CoverageWriter;
import org.peerquery.coordinate.coverage.NameTable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.ServiceProto;

/** Turns a coordinator's reply into the HTTP body, at the asking peer. Thread-safe. */
final class ResponseWriter implements AutoCloseable {
  // Each takes about 2 ms. More would delay the subqueries that share the event loop.
  private static final int MAX_INLINE_BYTES = 4 << 20;
  private static final int MAX_INLINE_GZIP_BYTES = 256 << 10;

  private static final long MAX_COVERAGE_BYTES =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 8);

  private final WorkerPool workers = new WorkerPool();
  private volatile NameTable latestNames = NameTable.EMPTY;

  /** Returns the table that the next request names, so that its reply can omit it. */
  NameTable getNames() {
    return latestNames;
  }

  /** {@code knownNames} is the table that the request named. */
  CompletableFuture<QueryResponse> writeResponse(
      QueryCall call, ServiceProto.QueryReply reply, NameTable knownNames) {
    boolean gzip = call.request().acceptsGzip();
    if (!reply.hasCoverage()) {
      return encodeBody(reply.getJson()::toByteArray, reply.getJson().size(), gzip);
    }
    NameTable names = knownNames.resolveTable(reply.getCoverage());
    if (!names.equals(knownNames)) {
      latestNames = names;
    }
    CoverageWriter coverage =
        new CoverageWriter(names, reply.getCoverage(), call.body().hasCompactCoverage());
    if (coverage.getMaxLength() > MAX_COVERAGE_BYTES) {
      throw new PeerQueryException(
          ErrorCode.TOO_LARGE,
          "the answer's paths exceed "
              + (MAX_COVERAGE_BYTES >> 20)
              + " MiB; set the field coverage to \"compact\", or select fewer columns");
    }
    return encodeBody(
        () -> coverage.completeAnswer(reply.getJson()),
        reply.getJson().size() + coverage.getMaxLength(),
        gzip);
  }

  @Override
  public void close() {
    workers.close();
  }

  private CompletableFuture<QueryResponse> encodeBody(
      Supplier<byte[]> body, long length, boolean gzip) {
    Supplier<QueryResponse> response =
        () -> new QueryResponse(gzip ? compressBody(body.get()) : body.get(), gzip);
    return length <= (gzip ? MAX_INLINE_GZIP_BYTES : MAX_INLINE_BYTES)
        ? CompletableFuture.completedFuture(response.get())
        : CompletableFuture.supplyAsync(response, workers);
  }

  private static byte[] compressBody(byte[] body) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(body.length / 4);
    try (GZIPOutputStream stream =
        new GZIPOutputStream(bytes, 16 << 10) {
          {
            def.setLevel(Deflater.BEST_SPEED);
          }
        }) {
      stream.write(body);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }
}
