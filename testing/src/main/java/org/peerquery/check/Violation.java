package org.peerquery.check;

/**
 * A broken guarantee.
 *
 * @param promise its number in docs/guarantees.md
 * @param subject the operation's recorder and id, or a version
 */
public record Violation(int promise, String subject, String description) {
  @Override
  public String toString() {
    return "promise " + promise + ", " + subject + ": " + description;
  }
}
