package org.peerquery.bench;

import java.io.IOException;
import java.io.Writer;
import java.util.List;
import org.peerquery.model.Json;

/** Writes one line of JSON for each query, with a time that can be found in the peers' logs. */
final class SampleWriter {
  private record Line(
      long startUnixMs,
      String kind,
      boolean neverSent,
      double latencyMs,
      String outcome,
      String reason,
      String detail) {}

  private SampleWriter() {}

  static void writeSamples(List<Sample> samples, long measurementStartNanos, Writer out)
      throws IOException {
    long measurementStartMillis =
        System.currentTimeMillis() - (System.nanoTime() - measurementStartNanos) / 1_000_000;
    for (Sample sample : samples) {
      Verdict verdict = sample.verdict();
      out.write(
          Json.MAPPER.writeValueAsString(
              new Line(
                  measurementStartMillis + sample.offsetNanos() / 1_000_000,
                  sample.kind(),
                  sample.neverSent(),
                  sample.latencyNanos() / 1e6,
                  Report.formatName(verdict.outcome()),
                  verdict.reason(),
                  verdict.detail())));
      out.write('\n');
    }
  }
}
