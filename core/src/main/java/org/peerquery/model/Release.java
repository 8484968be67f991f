package org.peerquery.model;

import java.util.Objects;

/** Identifies the running program. */
public final class Release {
  public static final String VERSION =
      Objects.requireNonNullElse(
          Release.class.getPackage().getImplementationVersion(), "development build");

  private Release() {}
}
