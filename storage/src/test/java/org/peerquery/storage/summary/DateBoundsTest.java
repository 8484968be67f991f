package org.peerquery.storage.summary;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Interval;
import org.peerquery.logic.PeriodPattern;
import org.peerquery.logic.RowOrder;
import org.peerquery.logic.Term;
import org.peerquery.model.DatePeriod;
import org.peerquery.record.FilterDefinition;

class DateBoundsTest {
  private static final Term COPY = new Term.Variable(0);

  @TempDir Path directory;

  /** The spellings of one column are mixed, so their order is not that of their months. */
  @Test
  void noDateOfAValuePrecedesItsBound() throws Exception {
    Random random = new Random(1);
    int tightCount = 0;
    for (int round = 0; round < 40; round++) {
      int formatCount = 1 + round % 6;
      Map<Object, List<String>> datesByValue = new HashMap<>();
      List<List<Object>> rows = new ArrayList<>();
      for (int count = 1 + random.nextInt(round < 8 ? 20_000 : 600); count > 0; count--) {
        Object value = (long) random.nextInt(1 + random.nextInt(500));
        String date = createDate(random, formatCount);
        datesByValue.computeIfAbsent(value, _ -> new ArrayList<>()).add(date);
        rows.add(List.of(value, date));
      }
      var values = (DatedValues) buildFilter(FilterDefinition.Kind.DATED_VALUES, rows);
      List<List<Object>> dateRows =
          rows.stream().map(row -> List.of(0L, row.getLast())).distinct().toList();
      var list = (DateList) buildFilter(FilterDefinition.Kind.DATES, dateRows);
      DateBounds bounds = Objects.requireNonNull(DateBounds.computeBounds(list, COPY, true));
      for (var entry : datesByValue.entrySet()) {
        int span = new DomainProbe(Domain.ofPoints(List.of(entry.getKey()))).findSpan(values, true);
        Domain domain = createDomain(random, formatCount);
        boolean isDescending = random.nextBoolean();
        Object bound = bounds.findBound(span, domain, isDescending);
        for (String date : entry.getValue()) {
          if (domain.contains(date)) {
            assertThat(RowOrder.compareCells(bound, date, isDescending)).isNotPositive();
            tightCount += date.equals(bound) ? 1 : 0;
          }
        }
      }
    }
    assertThat(tightCount).isGreaterThan(100);
  }

  @Test
  void monthsAreGuessedFromAnyCommonFormat() {
    int month = DateSpan.guessMonth(List.of(LocalDate.of(1790, 3, 4)));
    for (Object cell : List.of("1790-03-04", "1790-03/1791", "04.03.1790", 17900304L)) {
      assertThat(DateSpan.guessMonth(List.of(4L, cell))).isEqualTo(month);
    }
    assertThat(DateSpan.guessMonth(List.of("um 1790"))).isEqualTo(month - 3);
    assertThat(DateSpan.guessMonth(List.of("undated"))).isEqualTo(DateSpan.NO_MONTH);
  }

  private static String createDate(Random random, int formatCount) {
    LocalDate date = LocalDate.of(1700, 1, 1).plusDays(random.nextInt(70_000));
    return switch (random.nextInt(3) > 0 ? 0 : random.nextInt(formatCount)) {
      case 0 -> date.toString();
      case 1 -> String.valueOf(date.getYear());
      case 2 -> date + "/" + (date.getYear() + 1 + random.nextInt(30));
      case 3 -> "../" + date;
      case 4 ->
          "%02d.%02d.%d".formatted(date.getDayOfMonth(), date.getMonthValue(), date.getYear());
      default -> random.nextBoolean() ? "undated" : "12";
    };
  }

  private static Domain createDomain(Random random, int formatCount) {
    String low = createDate(random, formatCount);
    return switch (random.nextInt(4)) {
      case 0 -> Domain.VALUES;
      case 1 -> Domain.ofIntervals(List.of(new Interval(low, true, createDate(random, 1), false)));
      case 2 -> Domain.ofIntervals(List.of(new Interval(low, false, null, false)));
      default ->
          Domain.ofPattern(
              new PeriodPattern(
                  Objects.requireNonNull(DatePeriod.parsePeriod(createDate(random, 4))),
                  random.nextInt(4) == 0));
    };
  }

  /** Each of {@code rows} has a value and a date. */
  private SummaryFilter buildFilter(FilterDefinition.Kind kind, List<List<Object>> rows)
      throws Exception {
    var reader =
        new RequestedFilterBuilder.RowReader() {
          private int index = -1;

          @Override
          public boolean advanceRow() {
            return ++index < rows.size();
          }

          @Override
          public List<Object> readValues() {
            return rows.get(index).subList(0, 1);
          }

          @Override
          public List<Object> readDates() {
            return rows.get(index).subList(1, 2);
          }
        };
    return Objects.requireNonNull(
        RequestedFilterBuilder.buildFilter(kind, reader, rows.size(), directory));
  }
}
