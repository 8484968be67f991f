package org.peerquery.coordinate;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.peerquery.coordinate.coverage.CoverageForm;
import org.peerquery.coordinate.coverage.CoverageReference;
import org.peerquery.coordinate.coverage.CoverageWriter;
import org.peerquery.coordinate.coverage.NameTable;
import org.peerquery.dispatch.MemoryPool;
import org.peerquery.dispatch.MemoryReservation;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.MemoryBudget;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.ServiceProto;

/** Turns a coordinator's reply into the HTTP body, at the asking peer. Thread-safe. */
public final class ResponseWriter implements AutoCloseable {
  // Each takes about 2 ms. More would delay the subqueries that share the event loop.
  private static final int MAX_INLINE_BYTES = 4 << 20;
  private static final int MAX_INLINE_GZIP_BYTES = 256 << 10;

  private static final long MAX_COVERAGE_BYTES = MemoryBudget.COVERAGE.getBytes();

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
    CoverageForm form = call.body().coverageForm();
    CoverageWriter coverage = checkLength(new CoverageWriter(names, reply.getCoverage(), form));
    long length = reply.getJson().size() + coverage.getMaxLength();
    if (form != CoverageForm.REFERENCE) {
      return encodeBody(() -> coverage.completeAnswer(reply.getJson()), length, gzip);
    }
    CoverageReference reference = new CoverageReference(call.formatId(), names, reply);
    return encodeBody(() -> reference.completeAnswer(reply.getJson(), coverage), length, gzip)
        .thenApply(response -> new QueryResponse(response.body(), gzip, reference));
  }

  /** Returns the lists that an answer has omitted, in the full or the compact {@code form}. */
  public static QueryResponse writeCoverage(
      CoverageReference reference, CoverageForm form, boolean gzip) {
    CoverageWriter coverage = checkLength(reference.createWriter(form));
    try (MemoryReservation _ = reserveBuffers(coverage.getMaxLength(), gzip)) {
      return createResponse(coverage.completeAnswer(reference.getOpenObject()), gzip);
    }
  }

  /**
   * Reserves the reply, the body of {@code length} and the compressed copies, or throws {@code
   * OVERLOADED}. A body of any size fits an idle pool.
   */
  private static MemoryReservation reserveBuffers(long length, boolean gzip) {
    MemoryReservation memory = new MemoryReservation(MemoryPool.SHARED);
    memory.reserveBytes(Math.min((gzip ? 3 : 2) * length, MemoryPool.SHARED.getDispatchLimit()));
    return memory;
  }

  private static CoverageWriter checkLength(CoverageWriter coverage) {
    if (coverage.getMaxLength() > MAX_COVERAGE_BYTES) {
      throw new PeerQueryException(
          ErrorCode.TOO_LARGE,
          "the answer's paths exceed "
              + (MAX_COVERAGE_BYTES >> 20)
              + " MiB; set the field coverage to \"compact\", or select fewer columns");
    }
    return coverage;
  }

  private static QueryResponse createResponse(byte[] body, boolean gzip) {
    return new QueryResponse(gzip ? compressBody(body) : body, gzip);
  }

  @Override
  public void close() {
    workers.close();
  }

  private CompletableFuture<QueryResponse> encodeBody(
      Supplier<byte[]> body, long length, boolean gzip) {
    MemoryReservation memory = reserveBuffers(length, gzip);
    Supplier<QueryResponse> response =
        () -> {
          try (memory) {
            return createResponse(body.get(), gzip);
          }
        };
    if (length <= (gzip ? MAX_INLINE_GZIP_BYTES : MAX_INLINE_BYTES)) {
      return CompletableFuture.completedFuture(response.get());
    }
    try {
      return CompletableFuture.supplyAsync(response, workers);
    } catch (RejectedExecutionException e) {
      memory.close();
      throw e;
    }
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
