import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One CSV row: a letter with one of its senders and one of its addressees.
 *
 * @param reference the file's name and the letter's id, which together identify the letter
 * @param dateFrom the date, or the start of its range, as YYYY, YYYY-MM or YYYY-MM-DD
 * @param dateTo the end of the range, or {@code ..} if it is open
 * @param sent the date, if it is known to the day
 */
record LetterRow(
    String reference,
    @Nullable String dateFrom,
    @Nullable String dateTo,
    @Nullable LocalDate sent,
    @Nullable String holder,
    Person sender,
    Person addressee) {
  private static final List<String> REQUIRED_COLUMNS =
      List.of("letter_id", "sender", "sender_ref", "addressee", "addressee_ref", "date_when");
  private static final Pattern GND_URI = Pattern.compile("d-nb\\.info/gnd/([0-9X-]+)");
  private static final Pattern PARTIAL_DATE = Pattern.compile("\\d{4}(-(0[1-9]|1[0-2]))?");

  /** A name of one word has no forename. */
  record Person(@Nullable String surname, @Nullable String forename, @Nullable String gnd) {
    /**
     * Splits "Surname, Forename" at its first comma, and any other name at its last space before
     * any "(".
     */
    static Person parsePerson(String name, String uris) {
      Matcher uri = GND_URI.matcher(uris);
      String gnd = uri.find() ? uri.group(1) : null;
      int remark = name.contains(" (") ? name.indexOf(" (") : name.length();
      int comma = name.indexOf(", ");
      int space = name.lastIndexOf(' ', remark - 1);
      if (comma >= 0) {
        return new Person(name.substring(0, comma), name.substring(comma + 2), gnd);
      }
      return space >= 0
          ? new Person(
              name.substring(space + 1, remark),
              name.substring(0, space) + name.substring(remark),
              gnd)
          : new Person(name.isEmpty() ? null : name, null, gnd);
    }

    @Nullable String formatName() {
      return forename == null ? surname : surname + ", " + forename;
    }

    Person createFillerCopy(String prefix) {
      return new Person(
          surname == null ? null : prefix + surname,
          forename,
          gnd == null ? null : prefix + "-" + gnd);
    }
  }

  /** Returns this row with {@code prefix} before its reference, surnames and identifiers. */
  LetterRow createFillerCopy(String prefix) {
    return new LetterRow(
        prefix + "/" + reference,
        dateFrom,
        dateTo,
        sent,
        holder,
        sender.createFillerCopy(prefix),
        addressee.createFillerCopy(prefix));
  }

  static List<LetterRow> readDirectory(Path directory) throws IOException {
    List<LetterRow> rows = new ArrayList<>();
    try (Stream<Path> files = Files.isDirectory(directory) ? Files.list(directory) : Stream.of()) {
      for (Path file :
          files
              .filter(path -> path.getFileName().toString().matches("(?i)[^.].*\\.csv"))
              .sorted()
              .toList()) {
        try {
          readFile(file, rows);
        } catch (CharacterCodingException e) {
          throw new IllegalArgumentException(
              file + " is not valid UTF-8; save it with that encoding", e);
        } catch (CsvParseException | IllegalArgumentException e) {
          throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
        }
      }
    }
    if (rows.isEmpty()) {
      throw new IllegalArgumentException(
          directory + " is not a directory with letters in .csv files");
    }
    return rows;
  }

  private static void readFile(Path file, List<LetterRow> rows) throws IOException {
    String fileName = file.getFileName().toString();
    String prefix = fileName.substring(0, fileName.lastIndexOf('.')) + "/";
    try (CsvReader<CsvRecord> parser =
        CsvReader.builder()
            .allowUnclosedQuote(false)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .ofCsvRecord(Files.readString(file).replaceFirst("^\uFEFF", ""))) {
      List<String> header = List.of();
      for (CsvRecord record : parser) {
        List<String> cells =
            record.getFields().stream()
                .map(cell -> Normalizer.normalize(cell, Normalizer.Form.NFC))
                .map(cell -> cell.replaceAll("[\\h\\v]+", " ").strip())
                .toList();
        if (cells.stream().allMatch(String::isEmpty)) {
          continue;
        }
        String location = "line " + record.getStartingLineNumber();
        if (header.isEmpty()) {
          header = cells.stream().map(name -> name.toLowerCase(Locale.ROOT)).toList();
          if (!header.containsAll(REQUIRED_COLUMNS)) {
            throw new IllegalArgumentException(
                location
                    + " must name the columns "
                    + REQUIRED_COLUMNS
                    + ", separated by commas, but has "
                    + header);
          }
        } else if (cells.size() != header.size()) {
          throw new IllegalArgumentException(
              location + " has " + cells.size() + " cells, and the header has " + header.size());
        } else {
          Map<String, String> fields = new TreeMap<>();
          for (int column = 0; column < header.size(); column++) {
            fields.put(header.get(column), cells.get(column));
          }
          rows.add(parseRow(prefix, fields, location));
        }
      }
    }
  }

  private static LetterRow parseRow(String prefix, Map<String, String> fields, String location) {
    if (fields.get("letter_id").isEmpty()) {
      throw new IllegalArgumentException(location + " has no letter_id");
    }
    String holder =
        Stream.of("holder_repository", "holder_institution", "holder_city")
            .map(column -> fields.getOrDefault(column, ""))
            .filter(part -> !part.isEmpty())
            .collect(Collectors.joining(", "));
    String date = readDate(fields, "date_when", location);
    String notBefore = readDate(fields, "date_not_before", location);
    String notAfter = readDate(fields, "date_not_after", location);
    return new LetterRow(
        prefix + fields.get("letter_id"),
        date != null ? date : notBefore,
        date == null && notBefore != null && notAfter == null ? ".." : notAfter,
        date == null || PARTIAL_DATE.matcher(date).matches() ? null : LocalDate.parse(date),
        holder.isEmpty() ? null : holder,
        Person.parsePerson(fields.get("sender"), fields.get("sender_ref")),
        Person.parsePerson(fields.get("addressee"), fields.get("addressee_ref")));
  }

  /** Returns the validated cell of {@code column}, or null if it is empty or absent. */
  private static @Nullable String readDate(
      Map<String, String> fields, String column, String location) {
    String date = fields.getOrDefault(column, "");
    if (date.isEmpty()) {
      return null;
    }
    try {
      return PARTIAL_DATE.matcher(date).matches() ? date : LocalDate.parse(date).toString();
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          location + ": " + column + " is '" + date + "'; write YYYY-MM-DD, YYYY-MM or YYYY", e);
    }
  }
}
