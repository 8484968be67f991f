package org.peerquery.model;

import java.util.List;

/**
 * The settings {@code volunteer} and {@code contact} of {@code peer.yaml}.
 *
 * @param roleNames elements of {@link #ROLE_NAMES}
 * @param contact empty if the file has none
 */
public record Volunteering(List<String> roleNames, String contact) {
  public static final Volunteering NONE = new Volunteering(List.of(), "");
  public static final List<String> ROLE_NAMES = List.of("voter", "relay", "coordinator");
  private static final int MAX_CONTACT_LENGTH = 200;
  public static final String CONTACT_RULE =
      "`contact` must be one line of at most "
          + MAX_CONTACT_LENGTH
          + " characters, such as an email address.";

  public static boolean isValidContact(String contact) {
    return contact.length() <= MAX_CONTACT_LENGTH
        && contact.chars().noneMatch(Character::isISOControl);
  }
}
