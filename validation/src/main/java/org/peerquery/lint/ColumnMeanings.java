package org.peerquery.lint;

import static org.peerquery.logic.Meaning.ADDRESSEE;
import static org.peerquery.logic.Meaning.AUTHORITY;
import static org.peerquery.logic.Meaning.CREATOR;
import static org.peerquery.logic.Meaning.DATE;
import static org.peerquery.logic.Meaning.END;
import static org.peerquery.logic.Meaning.FORENAME;
import static org.peerquery.logic.Meaning.HOLDER;
import static org.peerquery.logic.Meaning.NAME;
import static org.peerquery.logic.Meaning.PERSON;
import static org.peerquery.logic.Meaning.PLACE;
import static org.peerquery.logic.Meaning.RECORD;
import static org.peerquery.logic.Meaning.START;
import static org.peerquery.logic.Meaning.SUBJECT;
import static org.peerquery.logic.Meaning.SURNAME;
import static org.peerquery.logic.Meaning.URL;

import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.peerquery.lint.sample.RowSource;
import org.peerquery.logic.Meaning;
import org.peerquery.model.Column;
import org.peerquery.model.DatePeriod;
import org.peerquery.model.Deadline;
import org.peerquery.model.EvaluationMeter;
import org.peerquery.model.Layout;
import org.peerquery.model.Records;
import org.peerquery.model.Row;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;

/** Guesses what the columns of one layout hold, from their names, types and sample values. */
final class ColumnMeanings {
  /** What a table's rows can be, apart from records. */
  static final Set<Meaning> ENTITIES = Set.of(PERSON, PLACE, SUBJECT, HOLDER);

  private static final int SAMPLE_ROW_COUNT = 100;
  private static final int MAX_SAMPLED_TABLES = 16;
  private static final long SAMPLE_TIMEOUT_MILLIS = 2000;
  private static final double MIN_MATCHING_SHARE = 0.8;
  private static final Predicate<String> AUTHORITY_URI =
      Pattern.compile("^https?://[^/]*(d-nb\\.info|viaf|geonames|wikidata|id\\.loc\\.gov|idref)")
          .asPredicate();

  /**
   * @param extraWordCount the words of the name that {@code meanings} does not account for
   */
  record Guess(Set<Meaning> meanings, int extraWordCount) {}

  private final Map<String, List<Row>> samples;
  private final Map<List<String>, List<Row>> codesByColumn;
  private final IdentityHashMap<Table, List<Guess>> guessesByTable = new IdentityHashMap<>();

  private ColumnMeanings(
      Map<String, List<Row>> samples, Map<List<String>, List<Row>> codesByColumn) {
    this.samples = samples;
    this.codesByColumn = codesByColumn;
  }

  static ColumnMeanings createWithoutSamples() {
    return new ColumnMeanings(Map.of(), Map.of());
  }

  /**
   * Reads the first rows of the widest tables, and the distinct roles and attributes of the tables
   * with a foreign key. A table whose rows do not arrive has no sample.
   */
  static ColumnMeanings readSamples(RowSource rows, String peer, Layout layout) {
    RowSource.Reader reader =
        rows.openReader(peer, layout, Deadline.afterMillis(SAMPLE_TIMEOUT_MILLIS));
    Map<String, CompletableFuture<List<Row>>> replies = new HashMap<>();
    layout.tables().stream()
        .sorted(Comparator.comparingInt(table -> -table.columns().size()))
        .limit(MAX_SAMPLED_TABLES)
        .forEach(
            table -> {
              List<Integer> columns = IntStream.range(0, table.columns().size()).boxed().toList();
              RowSource.Request request =
                  new RowSource.Request(
                      layout.tables().indexOf(table), columns, null, SAMPLE_ROW_COUNT);
              replies.put(table.name(), reader.readRows(request).exceptionally(_ -> List.of()));
            });
    Map<List<String>, CompletableFuture<List<Row>>> codeReplies = new HashMap<>();
    Set<String> codeTableNames =
        layout.tables().stream()
            .filter(Table::isCodeTable)
            .map(Table::name)
            .collect(Collectors.toCollection(HashSet::new));
    for (Table table : layout.tables()) {
      boolean hasReference =
          table.columns().stream().anyMatch(column -> column.referencedTable() != null);
      for (Column column : table.columns()) {
        if (hasReference
            && (mayHoldCodes(column) || codeTableNames.contains(column.referencedTable()))
            && codeReplies.size() < MAX_SAMPLED_TABLES) {
          RowSource.Request request =
              new RowSource.Request(
                  layout.tables().indexOf(table),
                  List.of(table.columns().indexOf(column)),
                  null,
                  SAMPLE_ROW_COUNT);
          codeReplies.put(
              List.of(table.name(), column.name()),
              reader.readRows(request).exceptionally(_ -> List.of()));
        }
      }
    }
    return new ColumnMeanings(joinReplies(replies), joinReplies(codeReplies));
  }

  private static <K> Map<K, List<Row>> joinReplies(Map<K, CompletableFuture<List<Row>>> replies) {
    Map<K, List<Row>> rows = new HashMap<>();
    replies.forEach((key, reply) -> rows.put(key, reply.join()));
    return rows;
  }

  /** Returns whether {@code column} may name the role or the attribute of its row in text. */
  static boolean mayHoldCodes(Column column) {
    return !column.local() && column.type() == ValueType.TEXT && isCodeName(column.name());
  }

  static boolean isCodeName(String name) {
    return isAttributeName(name)
        || Meaning.matchesName(name, Set.of(Meaning.ROLE), "relation function funktion fonction");
  }

  static boolean isAttributeName(String name) {
    return Meaning.matchesName(
        name,
        Set.of(),
        "attribute attr property prop field key predicate element attribut eigenschaft feld merkmal propriete champ campo veld");
  }

  /** Lists the distinct sampled values of {@code column} as sorted text. */
  List<String> listCodes(Table table, Column column) {
    int index = table.columns().indexOf(column);
    // The scan for distinct values can time out in a large table.
    return Stream.concat(
            codesByColumn.getOrDefault(List.of(table.name(), column.name()), List.of()).stream(),
            samples.getOrDefault(table.name(), List.of()).stream())
        .map(row -> row.get(index))
        .filter(Objects::nonNull)
        .map(Object::toString)
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns the meanings that a text column with the name {@code label} would have. */
  static Set<Meaning> guessLabel(String label) {
    Column column = new Column(label, ValueType.TEXT, false, false, false, null);
    return createWithoutSamples().guessColumn(new Table("", List.of(column)), column).meanings();
  }

  /** Returns a guess for each column. One without meanings matches nothing. */
  List<Guess> listGuesses(Table table) {
    return guessesByTable.computeIfAbsent(
        table, _ -> table.columns().stream().map(column -> guessColumn(table, column)).toList());
  }

  /** Returns {@code RECORD}, one of {@link #ENTITIES}, another meaning, or none. */
  static Set<Meaning> guessTable(Table table) {
    Set<Meaning> meanings = guessName(table.name()).meanings();
    if (meanings.removeAll(Set.of(CREATOR, ADDRESSEE)) || meanings.equals(Set.of(NAME))) {
      meanings.add(PERSON);
    }
    meanings.remove(NAME);
    if (meanings.size() > 1) {
      meanings.remove(RECORD);
    }
    return meanings;
  }

  private static Guess guessName(String name) {
    EvaluationMeter.chargeIfMetered(EvaluationMeter.MIN_CHARGED_STEPS, 0);
    Set<Meaning> meanings = EnumSet.noneOf(Meaning.class);
    int extraWordCount = 0;
    for (String word : NameMatcher.WORD_BOUNDARY.split(name, -1)) {
      Set<Meaning> found = word.isEmpty() ? Set.of() : Meaning.findMeanings(word);
      meanings.addAll(found);
      extraWordCount += found.isEmpty() ? 1 : 0;
    }
    return new Guess(meanings, extraWordCount);
  }

  private Guess guessColumn(Table table, Column column) {
    Guess guess = guessName(column.name());
    Set<Meaning> meanings = guess.meanings();
    int extraWordCount = guess.extraWordCount();
    Set<Meaning> tableMeanings = guessTable(table);
    meanings.remove(RECORD);
    if (!column.local()) {
      addValueMeaning(meanings, table, column, !Collections.disjoint(tableMeanings, ENTITIES));
    }
    meanings.remove(Meaning.ID);
    if (!meanings.isEmpty()
        && Set.of(NAME, AUTHORITY, SURNAME, FORENAME).containsAll(meanings)
        && ENTITIES.containsAll(tableMeanings)) {
      meanings.addAll(tableMeanings);
    }
    if (!Collections.disjoint(meanings, Set.of(START, END))) {
      meanings.add(DATE);
    }
    // The date and the place of a letter are those of its sending.
    if (!Collections.disjoint(meanings, Set.of(DATE, PLACE)) && meanings.remove(CREATOR)) {
      extraWordCount++;
    }
    if (!Collections.disjoint(meanings, Set.of(CREATOR, ADDRESSEE))) {
      meanings.remove(PERSON);
    }
    meanings.remove(NAME);
    return new Guess(meanings, extraWordCount);
  }

  private void addValueMeaning(
      Set<Meaning> meanings, Table table, Column column, boolean describesEntity) {
    int index = table.columns().indexOf(column);
    List<String> values =
        samples.getOrDefault(table.name(), List.of()).stream()
            .map(row -> row.get(index))
            .filter(Objects::nonNull)
            .map(Object::toString)
            .toList();
    boolean namesEntity =
        meanings.stream().anyMatch(Set.of(CREATOR, ADDRESSEE, PERSON, PLACE)::contains);
    if (matchesMost(values, AUTHORITY_URI)
        || ((describesEntity || namesEntity) && meanings.contains(URL))
        || (namesEntity && meanings.contains(Meaning.ID))) {
      meanings.retainAll(Set.of(CREATOR, ADDRESSEE, PERSON, PLACE, SUBJECT, HOLDER));
      meanings.add(AUTHORITY);
    } else if (meanings.isEmpty() && matchesMost(values, Records::isWebUrl)) {
      meanings.add(URL);
    } else if (column.type() == ValueType.DATE
        || column.type() == ValueType.PERIOD
        || (meanings.isEmpty() && matchesMost(values, ColumnMeanings::isLikelyDate))) {
      meanings.add(DATE);
    }
  }

  /** Any small number is a period too. */
  private static boolean isLikelyDate(String text) {
    return text.matches("(?s).*\\b(1\\d|20)\\d\\d\\b.*") && DatePeriod.parsePeriod(text) != null;
  }

  private static boolean matchesMost(List<String> values, Predicate<String> test) {
    return !values.isEmpty()
        && values.stream().filter(test).count() >= MIN_MATCHING_SHARE * values.size();
  }
}
