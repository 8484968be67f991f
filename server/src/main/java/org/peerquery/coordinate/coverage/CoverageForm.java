package org.peerquery.coordinate.coverage;

import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/** The values of a request's field {@code coverage}, which docs/querying.md defines. */
public enum CoverageForm {
  FULL,
  COMPACT,
  REFERENCE;

  public static CoverageForm parseForm(String text) {
    return switch (text) {
      case "full" -> FULL;
      case "compact" -> COMPACT;
      case "reference" -> REFERENCE;
      default ->
          throw new PeerQueryException(
              ErrorCode.INVALID_REQUEST, "coverage must be \"full\", \"compact\" or \"reference\"");
    };
  }
}
