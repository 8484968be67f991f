package org.peerquery.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Interval;
import org.peerquery.logic.PeriodPattern;
import org.peerquery.model.DatePeriod;

/** Stored spellings of periods, and the domains that tests of their probes search for. */
public final class PeriodSamples {
  public static final List<String> DATES =
      List.of(
          "0001-01-01",
          "1792-12-31",
          "1793-01-01",
          "1793-06-05",
          "1793-12-31",
          "1794-01-01",
          "9999-12-31");
  public static final List<String> ZERO_DATES = List.of("1793-06-00", "1793-00-00", "1794-00-00");
  public static final List<String> YEARS =
      List.of("9", "950", "1792", "1793", "1794", "1900", "9999");
  public static final List<String> OTHER_TEXTS =
      List.of(
          "1793-06",
          "1700/1800",
          "1792-12/1793-01",
          "1793/1793-02",
          "/1793",
          "../1700",
          "1793/",
          "1650/..",
          "1793-06-05 12:00:00",
          "c. 1793",
          "um 950",
          "c.950",
          "950",
          "9",
          "950?",
          "950s",
          "950-05",
          "950-05-02",
          "950-1800",
          "/950-12-01",
          "1785-1795",
          "1785 – 1795",
          "?-1700",
          "1790s",
          "179X",
          "1XXX",
          "1792-24",
          "1713-19",
          "1719",
          "1721-22",
          "1722",
          "1785-95",
          "1792/93",
          "1793-XX-XX",
          "1793-06-05~",
          "-0044/1793",
          "Y-10000/0009",
          "Winter 1794",
          "1793 Juni 5",
          "[1700,1793]",
          "vor 1793",
          "1700/01",
          "undated",
          "/",
          "");

  private PeriodSamples() {}

  public static List<String> listTexts() {
    return List.of(DATES, ZERO_DATES, YEARS, OTHER_TEXTS).stream().flatMap(List::stream).toList();
  }

  public static List<String> quoteTexts(List<String> texts) {
    return texts.stream().map(text -> "'" + text + "'").toList();
  }

  public static List<Domain> listDomains() {
    List<Domain> domains = new ArrayList<>();
    for (DatePeriod period :
        listTexts().stream().map(DatePeriod::parsePeriod).filter(Objects::nonNull).toList()) {
      domains.add(Domain.ofPattern(new PeriodPattern(period, false)));
      domains.add(Domain.ofPattern(new PeriodPattern(period, true)));
      domains.add(Domain.ofPoints(List.of(period.formatPeriod())));
      domains.add(
          Domain.ofIntervals(List.of(new Interval(period.formatPeriod(), true, null, false))));
    }
    return domains;
  }
}
