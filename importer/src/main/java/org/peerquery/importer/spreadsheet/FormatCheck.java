package org.peerquery.importer.spreadsheet;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Recognizes a file that is not CSV, whose lines would otherwise be imported as records. */
public final class FormatCheck {
  private static final int HEAD_BYTES = 4096;
  private static final String EXPORT_REMEDY = "Export its records as CSV in UTF-8.";
  private static final String WORKBOOK =
      "a workbook. Save it as .xlsx, or each sheet as CSV in UTF-8.";

  private record Signature(Pattern pattern, String problem) {
    Signature(String regex, String problem) {
      this(Pattern.compile(regex, Pattern.DOTALL), problem);
    }
  }

  private static final List<Signature> FILE_NAMES =
      List.of(
          new Signature("(?i).*\\.(xlsb?|f?ods|numbers)$", WORKBOOK),
          new Signature("(?i).*\\.(docx?|odt)$", "a text document. " + EXPORT_REMEDY),
          new Signature("(?i).*\\.sql$", "SQL. Load it into a database, and run `peer init`."),
          new Signature("(?i).*\\.ya?ml$", "YAML. " + EXPORT_REMEDY),
          new Signature("(?i).*\\.(ttl|nt|n3)$", "RDF. " + EXPORT_REMEDY));

  /** Each character stands for one byte. */
  private static final List<Signature> BINARY_HEADS =
      List.of(
          new Signature(
              "PK\\x03\\x04",
              "a ZIP archive or a workbook. Extract its files, or name a workbook *.xlsx."),
          new Signature("\\xD0\\xCF\\x11\\xE0", WORKBOOK),
          new Signature("\\x1F\\x8B", "a gzip archive. Decompress it."),
          new Signature("%PDF-", "PDF. " + EXPORT_REMEDY),
          new Signature("SQLite format 3\\x00", "an SQLite database. Run `peer init` on it."),
          new Signature(".{4}Standard (Jet|ACE) DB", "an Access database. " + EXPORT_REMEDY),
          new Signature("\\d{5}.{5}22\\d{5}.{3}45..\\d{12}", "binary MARC. Export it as MARCXML."));

  /** A header such as {@code <ID>,<NAME>} or {@code [id],[name]} matches none. */
  private static final List<Signature> TEXT_HEADS =
      List.of(
          new Signature("(?i)<(!doctype html|html[\\s>])", "HTML. " + EXPORT_REMEDY),
          new Signature("\\{\\\\rtf", "RTF. " + EXPORT_REMEDY),
          new Signature("\\{\\s*\"|\\[\\s*[{\\[\"]", "JSON. " + EXPORT_REMEDY));

  private static final Pattern XML_HEAD =
      Pattern.compile(
          "(?!(?i:<(!doctype html|html[\\s>])))<([?!]|[\\w:.-]+(\\s[^<>]*)?>\\s*<|[\\w:.-]+\\s[^<>]*=)");

  private FormatCheck() {}

  public static boolean isXml(Path path) throws IOException {
    // The byte order mark and the zero bytes of UTF-16 are skipped.
    String head =
        new String(readHead(path), StandardCharsets.ISO_8859_1)
            .replace("\0", "")
            .replaceFirst("^(\\xEF\\xBB\\xBF|\\xFF\\xFE|\\xFE\\xFF)?\\s*", "");
    return XML_HEAD.matcher(head).lookingAt() || path.toString().matches("(?is).*\\.xml");
  }

  static boolean isWorkbook(Path path) {
    return path.toString().matches("(?is).*\\.xls[xm]");
  }

  private static byte[] readHead(Path path) throws IOException {
    try (InputStream input = Files.newInputStream(path)) {
      return input.readNBytes(HEAD_BYTES);
    }
  }

  /** Returns the file's format and the remedy, unless it may be CSV. */
  static Optional<String> findOtherFormat(Path path, Charset encoding) throws IOException {
    byte[] head = readHead(path);
    String text = new String(head, encoding).replace("\uFEFF", "").stripLeading();
    return findProblem(FILE_NAMES, path.toString())
        .or(() -> findProblem(BINARY_HEADS, new String(head, StandardCharsets.ISO_8859_1)))
        .or(() -> findProblem(TEXT_HEADS, text));
  }

  private static Optional<String> findProblem(List<Signature> signatures, String text) {
    return signatures.stream()
        .filter(signature -> signature.pattern().matcher(text).lookingAt())
        .map(Signature::problem)
        .findFirst();
  }
}
