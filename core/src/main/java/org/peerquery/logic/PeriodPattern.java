package org.peerquery.logic;

import org.peerquery.model.DatePeriod;

/** An {@code OVERLAPS} test, or its negation. A text that spells no period passes neither. */
public record PeriodPattern(DatePeriod period, boolean negated) implements TextPattern {
  @Override
  public boolean matches(String text) {
    DatePeriod spelled = DatePeriod.parsePeriod(text);
    return spelled != null && spelled.overlapsPeriod(period) != negated;
  }
}
