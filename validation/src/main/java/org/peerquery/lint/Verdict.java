package org.peerquery.lint;

import java.util.List;
import java.util.stream.Collectors;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * The result of checking a change.
 *
 * @param errors the findings that refuse it, each with its {@linkplain Finding#suspects suspects}
 */
public record Verdict(List<Finding> errors, List<String> warnings) {
  public Verdict {
    errors = List.copyOf(errors);
    warnings = List.copyOf(warnings);
  }

  /**
   * Returns the warnings of an accepted change.
   *
   * @throws PeerQueryException {@code INVALID_MAPPING}, with one line for each error
   */
  public List<String> requireAccepted() {
    if (!errors.isEmpty()) {
      throw new PeerQueryException(
          ErrorCode.INVALID_MAPPING,
          errors.stream().map(Finding::message).collect(Collectors.joining("\n")));
    }
    return warnings;
  }
}
