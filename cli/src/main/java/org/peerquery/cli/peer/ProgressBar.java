package org.peerquery.cli.peer;

import java.io.PrintWriter;

/** Redraws one line of a terminal. Closing it ends that line. */
final class ProgressBar implements AutoCloseable {
  private static final int BAR_WIDTH = 40;

  private final PrintWriter out;
  private int drawnPercent = -1;

  ProgressBar(PrintWriter out) {
    this.out = out;
  }

  void drawProgress(double share) {
    int percent = Math.min(100, (int) (100 * share));
    if (percent != drawnPercent) {
      drawnPercent = percent;
      int filled = percent * BAR_WIDTH / 100;
      out.printf("\r[%s%s] %3d%%", "#".repeat(filled), " ".repeat(BAR_WIDTH - filled), percent)
          .flush();
    }
  }

  @Override
  public void close() {
    if (drawnPercent >= 0) {
      out.println();
    }
  }
}
