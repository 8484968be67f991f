package org.peerquery.bench;

import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.peerquery.bench.Report.QueryGroup;

/** Prints a report as text, with the summary line last. */
public final class ReportPrinter {
  private ReportPrinter() {}

  public static void printReport(Report report, PrintWriter out) {
    Map<String, QueryGroup> timeline = new LinkedHashMap<>();
    report
        .timeline()
        .forEach(
            (seconds, group) ->
                timeline.put(seconds + " s" + (seconds < 0 ? " (warm-up)" : ""), group));
    printGroups("from", timeline, out);
    for (Report.Event event : report.events()) {
      out.printf(
          Locale.ROOT,
          "at %.1f s, for %.2f s: %s%n",
          event.startSeconds(),
          event.durationSeconds(),
          event.description());
    }
    printFailures(report.failures(), out);
    Map<String, QueryGroup> groups = new LinkedHashMap<>(report.byKind());
    groups.put("never-sent SQL", report.neverSent());
    if (report.roleFaultMinute() != null) {
      groups.put("role fault minute", report.roleFaultMinute());
    }
    groups.put("all", report.total());
    out.println();
    printGroups("kind", groups, out);
    out.printf(
        Locale.ROOT,
        "%-12s %6s %13s %13s %12s%n",
        "role",
        "peers",
        "CPU ms/query",
        "mean PSS MiB",
        "max PSS MiB");
    report
        .byRole()
        .forEach(
            (role, usage) ->
                out.printf(
                    Locale.ROOT,
                    "%-12s %6d %13.2f %13.1f %12.1f%n",
                    role,
                    usage.peerCount(),
                    usage.cpuMsPerQuery(),
                    usage.meanPssMib(),
                    usage.maxPssMib()));
    out.printf(
        Locale.ROOT,
        "%nbusiest peer: %s, %.2f cores; SQL executions per peer and query: %.2f%n",
        report.busiestPeer(),
        report.busiestPeerCores(),
        report.sqlExecutionsPerPeerAndQuery());
    out.printf(
        Locale.ROOT,
        "client: %.2f ms CPU per query; scheduling lag %s; %d queries redirected%n",
        report.clientCpuMsPerQuery(),
        report.schedulingLag().formatPercentiles(),
        report.total().redirectedCount());
    LatencySummary commits = report.commitLatency();
    if (commits.count() > 0) {
      out.println("writes: " + commits.count() + " commits, " + commits.formatPercentiles());
    }
    LatencySummary publishes = report.publishLatency();
    if (publishes.count() > 0) {
      out.println("publishes: " + publishes.count() + ", " + publishes.formatPercentiles());
    }
    Report.Audit audit = report.audit();
    if (audit != null) {
      out.printf(
          "rows were checked only in %d audits: %d rows required, %d rows derived from their sources%n",
          audit.count(), audit.requiredRowCount(), audit.derivedRowCount());
    }
    out.println(formatSummaryLine(report));
  }

  public static String formatSummaryLine(Report report) {
    QueryGroup total = report.total();
    double percentPerQuery = 100.0 / Math.max(1, total.latency().count());
    return String.format(
        Locale.ROOT,
        "%d peers, %.0f queries/s: %s; complete %.3f%%, partial %.2f%%, unexplained partial %.2f%%, refused %.2f%%, wrong %.2f%% (%d with warm-up); CPU %.2f ms per query%s; p99_ms=%.1f",
        report.peerCount(),
        report.rate(),
        total.latency().formatPercentiles(),
        total.completeCount() * percentPerQuery,
        total.partialCount() * percentPerQuery,
        total.unexplainedPartialCount() * percentPerQuery,
        total.refusedCount() * percentPerQuery,
        total.wrongCount() * percentPerQuery,
        report.wrongCount(),
        report.cpuMsPerQuery(),
        report.measuredPeerCount() == report.peerCount()
            ? ""
            : " on only " + report.measuredPeerCount() + " measured peers",
        total.latency().p99Ms());
  }

  static void printFailures(List<Report.Failure> failures, PrintWriter out) {
    for (Report.Failure failure : failures) {
      out.printf(
          Locale.ROOT,
          "%d %s (%s), first at %.1f s: %s%n",
          failure.count(),
          failure.outcome(),
          failure.reason(),
          failure.firstSeconds(),
          failure.firstDetail());
    }
  }

  private static void printGroups(String heading, Map<String, QueryGroup> groups, PrintWriter out) {
    out.printf(
        Locale.ROOT,
        "%-21s %7s %7s %7s %7s %8s %7s %7s %7s %5s %5s %5s%n",
        heading,
        "queries",
        "p50 ms",
        "p99 ms",
        "max ms",
        "complete",
        "partial",
        "unexpl.",
        "refused",
        "wrong",
        "rows",
        "KB");
    groups.forEach(
        (name, group) -> {
          LatencySummary latency = group.latency();
          if (latency.count() > 0) {
            out.printf(
                Locale.ROOT,
                "%-21s %7d %7.1f %7.1f %7.1f %8d %7d %7d %7d %5d %5.1f %5.0f%n",
                name,
                latency.count(),
                latency.p50Ms(),
                latency.p99Ms(),
                latency.maxMs(),
                group.completeCount(),
                group.partialCount(),
                group.unexplainedPartialCount(),
                group.refusedCount(),
                group.wrongCount(),
                group.meanRowCount(),
                group.meanResponseBytes() / 1000);
          }
        });
    out.println();
  }
}
