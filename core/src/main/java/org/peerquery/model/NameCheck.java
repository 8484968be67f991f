package org.peerquery.model;

import java.util.regex.Pattern;

/** The rule for the names of peers and mappings in the registry. */
public final class NameCheck {
  public static final Pattern NAME_PATTERN = Pattern.compile("[a-z][a-z0-9_]{0,199}");

  private NameCheck() {}

  public static void checkName(String kind, String name) {
    if (!NAME_PATTERN.matcher(name).matches()) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          kind
              + " name '"
              + name
              + "' is invalid; use a lower-case letter, then up to 199 lower-case letters, digits and underscores");
    }
  }
}
