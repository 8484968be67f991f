package org.peerquery.cli.peer;

import java.io.PrintWriter;

/** Redraws one line of a terminal. Closing it ends that line. */
final class ProgressBar implements AutoCloseable {
  private static final int BAR_WIDTH = 40;

  private final PrintWriter out;
  private int drawnPercent = -1;
  private String drawnLabel = "";

  ProgressBar(PrintWriter out) {
    this.out = out;
  }

  void drawProgress(double share) {
    drawProgress(share, "");
  }

  void drawProgress(double share, String label) {
    int percent = Math.min(100, (int) (100 * share));
    if (percent != drawnPercent || !label.equals(drawnLabel)) {
      // Blanks overwrite the rest of a longer label.
      String suffix =
          (label.isEmpty() ? "" : " " + label)
              + " ".repeat(Math.max(0, drawnLabel.length() - label.length()));
      drawnLabel = label;
      drawnPercent = percent;
      int filled = percent * BAR_WIDTH / 100;
      out.printf(
              "\r[%s%s] %3d%%%s",
              "#".repeat(filled), " ".repeat(BAR_WIDTH - filled), percent, suffix)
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
