package org.peerquery.model;

import java.util.Objects;

/** Identifies the running program. */
public final class Release {
  /**
   * Grows by one with each release, so that peers can compare their programs. A peer that reports
   * no number has 0.
   */
  public static final int NUMBER = 2;

  /** The version for people, with the commit if the build knew it, as in {@code 0.2.0+597893b4}. */
  public static final String VERSION =
      Objects.requireNonNullElse(
          Release.class.getPackage().getImplementationVersion(), "development build");

  private Release() {}
}
