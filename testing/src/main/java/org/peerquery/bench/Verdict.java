package org.peerquery.bench;

/**
 * The result of checking one response.
 *
 * @param reason a short cause by which failures are grouped, or empty
 * @param detail what is needed to reproduce a failure, or empty
 */
record Verdict(Outcome outcome, String reason, String detail) {
  static final Verdict COMPLETE = new Verdict(Outcome.COMPLETE, "", "");
  static final Verdict PARTIAL = new Verdict(Outcome.PARTIAL, "", "");

  static Verdict createWrong(String reason, Object detail) {
    return new Verdict(Outcome.WRONG, reason, detail.toString());
  }

  /** Adds the query to the detail of a failure. */
  Verdict describeQuery(QueryLine line) {
    return outcome.isSuccess()
        ? this
        : new Verdict(
            outcome,
            reason,
            detail
                + "; at "
                + line.peer()
                + ": "
                + line.sql().replace('\n', ' ')
                + " "
                + line.params());
  }
}
