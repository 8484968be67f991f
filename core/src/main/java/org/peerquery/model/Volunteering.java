package org.peerquery.model;

import java.util.List;

/**
 * The settings {@code volunteer}, {@code contact}, {@code full_name} and {@code site} of {@code
 * peer.yaml}.
 *
 * @param roleNames elements of {@link #ROLE_NAMES}
 * @param contact empty if the file has none
 * @param fullName empty if the file has none
 * @param site empty if the file has none
 */
public record Volunteering(List<String> roleNames, String contact, String fullName, String site) {
  public static final Volunteering NONE = new Volunteering(List.of(), "", "", "");
  public static final List<String> ROLE_NAMES = List.of("voter", "relay", "coordinator");
  private static final int MAX_LINE_LENGTH = 200;

  /** Tests a value of {@code contact}, {@code full_name} or {@code site}. */
  public static boolean isValidLine(String text) {
    return text.length() <= MAX_LINE_LENGTH && text.chars().noneMatch(Character::isISOControl);
  }

  public static String formatLineRule(String setting) {
    return "`" + setting + "` must be one line of at most " + MAX_LINE_LENGTH + " characters.";
  }
}
