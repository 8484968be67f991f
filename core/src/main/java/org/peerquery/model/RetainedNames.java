package org.peerquery.model;

import java.util.regex.Pattern;

/**
 * Names the nodes and mappings that a graph gains for the retained layouts of its members. Each is
 * a saved name with a suffix that no saved name can have, and that users never see.
 */
public final class RetainedNames {
  private static final String MARKER = "~retained:";
  private static final Pattern SUFFIX = Pattern.compile(MARKER + "[0-9a-z_]*");

  private RetainedNames() {}

  /** {@code tag} has only digits, lower-case letters and underscores. */
  public static String formatName(String savedName, String tag) {
    return savedName + MARKER + tag;
  }

  public static boolean isRetained(String name) {
    return name.contains(MARKER);
  }

  /** Replaces each retained name in {@code text} by its saved name. */
  public static String removeSuffixes(String text) {
    return isRetained(text) ? SUFFIX.matcher(text).replaceAll("") : text;
  }
}
