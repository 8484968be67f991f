package org.peerquery.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.peerquery.logic.Domain;
import org.peerquery.logic.Interval;
import org.peerquery.logic.LikePattern;
import org.peerquery.logic.PeriodPattern;
import org.peerquery.logic.Prefixes;
import org.peerquery.logic.SearchPattern;
import org.peerquery.logic.Term;
import org.peerquery.logic.WordPattern;
import org.peerquery.model.DatePeriod;
import org.peerquery.model.Row;

class RowIndexTest {
  private static final List<String> LETTERS =
      List.of("a", "b", "E", "r", "s", "ä", "ß", "ł", "1", "京", "\uD801\uDC00");

  private final Random random = new Random(1);

  @Test
  void indexFindsEachRowOfADomainAndFewOthers() {
    List<Row> rows =
        Stream.generate(() -> new Row(new @Nullable Object[] {createCell()})).limit(400).toList();
    TableCopy table = new TableCopy(0, BitSet.valueOf(new long[] {1}), rows);
    Term term = new Term.Variable(0);
    Set<RowIndex.Kind> matchedKinds = EnumSet.noneOf(RowIndex.Kind.class);
    int matchCount = 0;
    int foundCount = 0;

    for (int count = 0; count < 3_000; count++) {
      Domain domain = createDomain();
      RowIndex.Kind kind = RowIndex.selectKind(domain);
      if (kind == null) {
        continue;
      }
      table.buildIndex(term, domain);
      BitSet found = Objects.requireNonNull(table.findIndex(kind, term)).findRows(domain);
      foundCount += found.cardinality();
      for (int index = 0; index < rows.size(); index++) {
        if (domain.contains(rows.get(index).get(0))) {
          assertThat(found.get(index)).as("%s in %s", rows.get(index), domain).isTrue();
          matchedKinds.add(kind);
          matchCount++;
        }
      }
    }

    assertThat(matchedKinds).containsExactly(RowIndex.Kind.values());
    assertThat(foundCount).isLessThan(2 * matchCount);
  }

  private Domain createDomain() {
    String word = createWord();
    return switch (random.nextInt(8)) {
      case 0 -> Domain.ofPoints(List.of(word, createWord()));
      case 1 -> Domain.ofIntervals(List.of(Prefixes.toInterval(word)));
      case 2 ->
          Domain.ofIntervals(
              List.of(new Interval(word, random.nextBoolean(), word + "r", random.nextBoolean())));
      case 3 -> Domain.ofPattern(WordPattern.parsePattern(word + " " + createWord() + "*", false));
      case 4 -> SearchPattern.parsePattern(word + "~2").listCandidateDomains(1).getFirst();
      case 5 -> Domain.ofPattern(new LikePattern("%" + word + "%", random.nextBoolean(), false));
      case 6 ->
          Domain.ofPattern(
              new LikePattern(word + " " + createWord() + "%", random.nextBoolean(), false));
      default ->
          Domain.ofPattern(
              new PeriodPattern(
                  Objects.requireNonNull(DatePeriod.parsePeriod(createPeriod())), false));
    };
  }

  private @Nullable String createCell() {
    return switch (random.nextInt(8)) {
      case 0 -> null;
      case 1 -> createPeriod();
      default ->
          Stream.generate(this::createWord)
              .limit(random.nextInt(4))
              .collect(Collectors.joining(random.nextBoolean() ? " " : ", "));
    };
  }

  private String createPeriod() {
    int year = 1700 + random.nextInt(100);
    return List.of(year + "-03", year + "/" + (year + 5), "../" + year).get(random.nextInt(3));
  }

  private String createWord() {
    return Stream.generate(() -> LETTERS.get(random.nextInt(1 + random.nextInt(LETTERS.size()))))
        .limit(1 + random.nextInt(6))
        .collect(Collectors.joining());
  }
}
