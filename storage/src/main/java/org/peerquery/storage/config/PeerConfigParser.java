package org.peerquery.storage.config;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.NameCheck;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;
import org.peerquery.model.Volunteering;
import org.peerquery.storage.config.PeerConfig.Name;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.composer.Composer;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.parser.ParserImpl;
import org.yaml.snakeyaml.reader.StreamReader;
import org.yaml.snakeyaml.resolver.Resolver;

/**
 * Reads YAML nodes, not objects: nodes have line numbers, and {@code no} or {@code 007} stays text.
 */
final class PeerConfigParser {
  /** A line with a {@code #} that looks like part of a value. */
  private static final Pattern LINE_WITH_NUMBER_SIGN =
      Pattern.compile("(?m)^[ \\t]*+[^#\\s][^#\\n]*[ \\t](#\\S.*)");

  private static final long MAX_FILE_BYTES = 1 << 20;
  private static final int MAX_CONNECTIONS = 64;
  private static final char NO_BREAK_SPACE = '\u00A0';
  private static final Duration MAX_REFRESH_INTERVAL = Duration.ofDays(365);
  private static final Pattern QUANTITY = Pattern.compile("(\\d{1,12}(?:\\.\\d{1,2})?) ?([a-z]+)");
  private static final Map<String, Long> SECONDS_BY_UNIT =
      Map.of("s", 1L, "m", 60L, "min", 60L, "h", 3600L, "d", 86_400L);
  private static final Map<String, Long> BYTES_BY_UNIT =
      Map.of(
          "kb",
          1000L,
          "mb",
          1_000_000L,
          "gb",
          1_000_000_000L,
          "tb",
          1_000_000_000_000L,
          "kib",
          1L << 10,
          "mib",
          1L << 20,
          "gib",
          1L << 30,
          "tib",
          1L << 40);
  private static final List<String> TOP_LEVEL_KEYS =
      List.of(
          "tables",
          "database",
          "database_user",
          "database_password_env",
          "database_password_file",
          "source",
          "views",
          "local",
          "shared",
          "peer_scoped",
          "types",
          "null_values",
          "primary_keys",
          "references",
          "records",
          "defaults",
          "code_tables",
          "hierarchies",
          "links",
          "load_limit",
          "publish",
          "refresh",
          "mirrors",
          "mirror_capacity",
          "volunteer",
          "contact",
          "full_name",
          "site",
          "searches",
          "search_box");

  private final Path file;
  private final Publishing publishingDefaults;
  private final String fileText;
  private final ScalarCheck scalars;

  PeerConfigParser(Path file, String fileText, Publishing publishingDefaults) {
    this.file = file;
    this.publishingDefaults = publishingDefaults;
    this.fileText = fileText;
    this.scalars = new ScalarCheck(fileText);
  }

  PeerConfig parseConfig() {
    try {
      return parseSettings(readSettings(parseDocument(), TOP_LEVEL_KEYS));
    } catch (PeerQueryException e) {
      int index = fileText.indexOf(NO_BREAK_SPACE);
      if (index < 0) {
        throw e;
      }
      throw new PeerQueryException(
          e.getCode(),
          e.getMessage()
              + "\nLine "
              + fileText.substring(0, index + 1).lines().count()
              + " has a no-break space (U+00A0), which is no white space in YAML. Replace it with a plain space.",
          e);
    }
  }

  private PeerConfig parseSettings(Map<String, Node> settings) {
    Node tables = settings.get("tables");
    if (tables == null || isNull(tables)) {
      throw PeerConfig.createError(
          file,
          1,
          "`tables` is required. List the tables to publish, as in `tables: [letter, person]`, or write `tables: all`.");
    }
    boolean publishesAll =
        tables instanceof ScalarNode scalar && scalar.getValue().equalsIgnoreCase("all");
    PeerConfig.Database database = parseDatabase(settings);
    return new PeerConfig(
        file,
        fileText,
        database,
        parseSource(settings.get("source"), database),
        publishesAll ? null : readList(tables, this::readName),
        readMap(settings.get("views"), node -> readViewSql(node, database)),
        parseDeclarations(settings),
        parseLoadLimit(settings.get("load_limit")),
        parsePublishing(settings),
        parseVolunteering(settings),
        readList(settings.get("searches"), this::parseSearch),
        parseSearchBox(settings.get("search_box")));
  }

  private Declarations parseDeclarations(Map<String, Node> settings) {
    return new Declarations(
        readList(settings.get("local"), this::readName),
        readList(settings.get("shared"), this::readName),
        readList(settings.get("peer_scoped"), this::readName),
        readMap(settings.get("types"), this::parseType),
        readMap(settings.get("null_values"), node -> readList(node, this::readCell)),
        readMap(settings.get("primary_keys"), this::readColumnNames),
        readMap(settings.get("references"), this::readName),
        readMap(settings.get("records"), this::readColumnNames),
        readMap(settings.get("defaults"), this::readCell),
        readList(settings.get("code_tables"), this::readName),
        readMap(settings.get("links"), this::parseLink),
        readMap(settings.get("hierarchies"), this::readName));
  }

  private List<Name> readColumnNames(Node node) {
    List<Name> names =
        node instanceof SequenceNode ? readList(node, this::readName) : List.of(readName(node));
    if (names.isEmpty()) {
      throw createError(node, "expected a column, or a list of at least one column.");
    }
    return names;
  }

  /** Other members' pages show the link, so no scheme such as {@code javascript:} is accepted. */
  private String parseLink(Node node) {
    String template = readText(node);
    if (!Table.LINK_PLACEHOLDER.matcher(template).matches()
        && !Table.LINK_PLACEHOLDER
            .matcher(template)
            .replaceAll("x")
            .matches("(?i)https?://[^\\s{}]+")) {
      throw createError(
          node,
          "the link `%s` must be an http or https URL without spaces, with column names in braces, as in \"https://example.org/letters/{id}\", or only the column that holds the URL, as in \"{url}\"."
              .formatted(template));
    }
    return template;
  }

  static String readFile(Path file) {
    try {
      if (Files.size(file) > MAX_FILE_BYTES) {
        throw createFileError(file, "is larger than the limit of " + MAX_FILE_BYTES + " bytes.");
      }
      return Files.readString(file);
    } catch (NoSuchFileException e) {
      throw createFileError(file, "does not exist. Draft it with `peerquery peer init`.");
    } catch (CharacterCodingException e) {
      throw createFileError(file, "is not encoded in UTF-8. Save it as UTF-8.");
    } catch (IOException e) {
      throw createFileError(file, "cannot be read: " + e.getMessage());
    }
  }

  private @Nullable Node parseDocument() {
    try {
      LoaderOptions options = new LoaderOptions();
      StreamReader reader = new StreamReader(fileText);
      return new Composer(new ParserImpl(reader, options), new Resolver(), options).getSingleNode();
    } catch (MarkedYAMLException e) {
      Matcher numberSign = LINE_WITH_NUMBER_SIGN.matcher(fileText);
      throw PeerConfig.createError(
          file,
          e.getProblemMark().getLine() + 1,
          "invalid YAML: "
              + e.getProblem()
              + (numberSign.find()
                  ? ". Outside quotes, YAML reads `%s` as a comment.".formatted(numberSign.group(1))
                  : ""));
    } catch (YAMLException e) {
      throw createFileError(file, "cannot be read as UTF-8 YAML: " + e.getMessage());
    }
  }

  private PeerConfig.Database parseDatabase(Map<String, Node> settings) {
    String location = readOptionalText(settings.get("database"));
    Node passwordFile = settings.get("database_password_file");
    if (passwordFile != null && settings.containsKey("database_password_env")) {
      throw createError(
          passwordFile, "set only one of `database_password_env` and `database_password_file`.");
    }
    return new PeerConfig.Database(
        location == null ? PeerConfig.DEFAULT_DATABASE : location,
        readOptionalText(settings.get("database_user")),
        readOptionalText(settings.get("database_password_env")),
        readOptionalText(passwordFile));
  }

  private @Nullable Source parseSource(@Nullable Node node, PeerConfig.Database database) {
    if (node == null || isNull(node)) {
      return null;
    }
    if (!database.isEmbedded()) {
      throw createError(node, "`source` replaces an SQLite file, but `database` names a server.");
    }
    boolean isEndpoint =
        readMap(node, value -> value).keySet().stream()
            .anyMatch(key -> key.text().equalsIgnoreCase("oai_pmh"));
    try {
      return isEndpoint ? parseEndpoint(node) : parseSourceFiles(node);
    } catch (IllegalArgumentException e) {
      throw createError(node, "`source` is invalid: " + e.getMessage());
    }
  }

  private Source parseEndpoint(Node node) {
    Map<String, Node> settings = readSettings(node, List.of("oai_pmh", "metadata_prefix", "set"));
    return new Source.Endpoint(
        Source.Endpoint.parseUrl(readText(Objects.requireNonNull(settings.get("oai_pmh")))),
        Objects.requireNonNullElse(
            readOptionalText(settings.get("metadata_prefix")),
            Source.Endpoint.DEFAULT_METADATA_PREFIX),
        readOptionalText(settings.get("set")));
  }

  private Source parseSourceFiles(Node node) {
    Map<String, Node> settings =
        readSettings(
            node,
            List.of(
                "files",
                "oai_pmh",
                "encoding",
                "delimiter",
                "quoting",
                "short_rows",
                "no_header",
                "header_line",
                "decimal_separator",
                "date_format",
                "sheets"));
    Node files = settings.get("files");
    List<String> patterns =
        files instanceof ScalarNode ? List.of(readText(files)) : readList(files, this::readText);
    if (patterns.isEmpty()) {
      throw createError(node, "`source` needs `files` or `oai_pmh`.");
    }
    String encoding = readOptionalText(settings.get("encoding"));
    if (encoding != null && !Charset.isSupported(encoding)) {
      throw createError(node, "`encoding` is `" + encoding + "`. Use a name such as windows-1252.");
    }
    return new Source.Files(
        patterns,
        new ImportOptions(
            encoding == null ? ImportOptions.DEFAULT.encoding() : Charset.forName(encoding),
            readCharacter(settings, "delimiter"),
            settings.containsKey("quoting") ? readFlag(settings, "quoting") : null,
            readFlag(settings, "short_rows"),
            !readFlag(settings, "no_header"),
            settings.containsKey("header_line")
                ? readInteger(settings, "header_line", 1, Integer.MAX_VALUE, 1)
                : null,
            readCharacter(settings, "decimal_separator"),
            readOptionalText(settings.get("date_format")),
            readList(settings.get("sheets"), this::readText),
            Map.of()));
  }

  private @Nullable Character readCharacter(Map<String, Node> settings, String key) {
    Node node = settings.get(key);
    if (node == null) {
      return null;
    }
    String text = readScalar(node).getValue();
    if (text.length() != 1) {
      throw createError(node, "`%s` is `%s`. Use one character in quotes.".formatted(key, text));
    }
    return text.charAt(0);
  }

  private ValueType parseType(Node node) {
    String name = readText(node);
    for (ValueType type : ValueType.values()) {
      if (type.name().equalsIgnoreCase(name)) {
        return type;
      }
    }
    throw createError(
        node, "unknown type `" + name + "`. Use text, integer, decimal, date, period or boolean.");
  }

  private PeerConfig.LoadLimit parseLoadLimit(@Nullable Node node) {
    Map<String, Node> settings = readSettings(node, List.of("connections", "busy_percent"));
    PeerConfig.LoadLimit defaults = PeerConfig.LoadLimit.DEFAULT;
    return new PeerConfig.LoadLimit(
        readInteger(settings, "connections", 2, MAX_CONNECTIONS, defaults.connections()),
        readInteger(settings, "busy_percent", 1, 100, defaults.busyPercent()));
  }

  private Publishing parsePublishing(Map<String, Node> settings) {
    Node mode = settings.get("publish");
    Node refresh = settings.get("refresh");
    Node mirrors = settings.get("mirrors");
    Node capacity = settings.get("mirror_capacity");
    return new Publishing(
        mode == null ? publishingDefaults.mode() : parseMode(mode),
        refresh == null ? publishingDefaults.refreshInterval() : parseRefreshInterval(refresh),
        mirrors == null ? publishingDefaults.mirrors() : parseMirrors(settings, mirrors),
        capacity == null ? publishingDefaults.mirrorCapacityBytes() : parseCapacity(capacity));
  }

  private Volunteering parseVolunteering(Map<String, Node> settings) {
    return new Volunteering(
        readList(settings.get("volunteer"), this::parseRoleName),
        readLine(settings, "contact"),
        readLine(settings, "full_name"),
        readLine(settings, "site"));
  }

  private String readLine(Map<String, Node> settings, String setting) {
    Node node = settings.get(setting);
    String text = node == null || isNull(node) ? "" : readScalar(node).getValue().strip();
    if (node != null && !Volunteering.isValidLine(text)) {
      throw createError(node, Volunteering.formatLineRule(setting));
    }
    return text;
  }

  private String parseRoleName(Node node) {
    String name = readText(node).toLowerCase(Locale.ROOT);
    if (!Volunteering.ROLE_NAMES.contains(name)) {
      throw createError(
          node, "`volunteer` lists `%s`. Use any of %s.".formatted(name, Volunteering.ROLE_NAMES));
    }
    return name;
  }

  private Publishing.Mode parseMode(Node node) {
    String name = readText(node);
    for (Publishing.Mode mode : Publishing.Mode.values()) {
      if (mode.name().equalsIgnoreCase(name)) {
        return mode;
      }
    }
    throw createError(node, "`publish` is `" + name + "`. Use live or snapshot.");
  }

  private @Nullable Duration parseRefreshInterval(Node node) {
    String text = readText(node);
    if (text.equalsIgnoreCase("manual")) {
      return null;
    }
    long seconds = parseQuantity(text, SECONDS_BY_UNIT);
    if (seconds < 1 || seconds > MAX_REFRESH_INTERVAL.toSeconds()) {
      throw createError(
          node,
          "`refresh` is `%s`. Use manual, or an interval from 1s to %dd with the unit s, m, h or d, such as 30m."
              .formatted(text, MAX_REFRESH_INTERVAL.toDays()));
    }
    return Duration.ofSeconds(seconds);
  }

  private long parseCapacity(Node node) {
    String text = readText(node);
    long bytes = isNone(node) || text.equals("0") ? 0 : parseQuantity(text, BYTES_BY_UNIT);
    if (bytes < 0) {
      throw createError(
          node,
          "`mirror_capacity` is `%s`. Use none, or a size with the unit kB, MB, GB or TB, such as 50GB."
              .formatted(text));
    }
    return bytes;
  }

  /** Returns -1 unless {@code text} is a number and one of the units in {@code factors}. */
  private static long parseQuantity(String text, Map<String, Long> factors) {
    Matcher matcher = QUANTITY.matcher(text.toLowerCase(Locale.ROOT));
    Long factor = matcher.matches() ? factors.get(matcher.group(2)) : null;
    return factor == null ? -1 : Math.round(Double.parseDouble(matcher.group(1)) * factor);
  }

  private Publishing.Mirrors parseMirrors(Map<String, Node> settings, Node node) {
    if (isNone(node)) {
      return Publishing.Mirrors.NONE;
    }
    if (node instanceof ScalarNode scalar && scalar.getValue().matches("[+-]?\\d.*")) {
      return new Publishing.Mirrors(
          List.of(), readInteger(settings, "mirrors", 0, Publishing.MAX_MIRRORS, 0));
    }
    List<String> names = readList(node, this::parsePeerName).stream().distinct().toList();
    if (names.size() > Publishing.MAX_MIRRORS) {
      throw createError(
          node,
          "`mirrors` lists %d members. List at most %d."
              .formatted(names.size(), Publishing.MAX_MIRRORS));
    }
    return new Publishing.Mirrors(names, names.size());
  }

  private String parsePeerName(Node node) {
    String name = readText(node).toLowerCase(Locale.ROOT);
    if (!NameCheck.NAME_PATTERN.matcher(name).matches()) {
      throw createError(
          node,
          "`mirrors` lists `%s`, which is no member name. Separate the names with commas, as in `[jena, bonn]`."
              .formatted(name));
    }
    return name;
  }

  private static boolean isNone(Node node) {
    return node instanceof ScalarNode scalar && scalar.getValue().equalsIgnoreCase("none");
  }

  private SearchBoxSettings parseSearchBox(@Nullable Node node) {
    if (node == null) {
      return SearchBoxSettings.DEFAULT;
    }
    Map<String, Node> settings = readSettings(node, List.of("table", "columns", "where", "public"));
    Node where = settings.get("where");
    return new SearchBoxSettings(
        readOptionalText(settings.get("table")),
        readList(settings.get("columns"), this::readText),
        where == null ? null : readSql(where),
        readFlag(settings, "public"));
  }

  private PeerConfig.SavedSearch parseSearch(Node node) {
    Map<String, Node> settings =
        readSettings(node, List.of("title", "sql", "parameters", "public", "counts"));
    Node title = settings.get("title");
    Node sql = settings.get("sql");
    if (title == null || sql == null) {
      throw createError(node, "each entry of `searches` needs `title` and `sql`.");
    }
    return new PeerConfig.SavedSearch(
        readScalar(title).getValue(),
        readSql(sql),
        readList(settings.get("parameters"), label -> readScalar(label).getValue()),
        readFlag(settings, "public"),
        parseCounts(settings.get("counts")));
  }

  private PeerConfig.@Nullable Counts parseCounts(@Nullable Node node) {
    if (node == null) {
      return null;
    }
    Map<String, Node> settings = readSettings(node, List.of("table", "year", "noun"));
    String table = readOptionalText(settings.get("table"));
    if (table == null) {
      throw createError(node, "`counts` needs `table`, the alias of the counted table in `sql`.");
    }
    String noun = readOptionalText(settings.get("noun"));
    return new PeerConfig.Counts(
        table, readOptionalText(settings.get("year")), noun == null ? "record" : noun);
  }

  private boolean readFlag(Map<String, Node> settings, String key) {
    Node node = settings.get(key);
    if (node == null) {
      return false;
    }
    String text = readText(node);
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true" -> true;
      case "false" -> false;
      default -> throw createError(node, "`%s` is `%s`. Use true or false.".formatted(key, text));
    };
  }

  private int readInteger(
      Map<String, Node> settings, String key, int minimum, int maximum, int defaultValue) {
    Node node = settings.get(key);
    if (node == null) {
      return defaultValue;
    }
    String text = readText(node);
    if (Values.parseCanonical(ValueType.INTEGER, text) instanceof Long value
        && value >= minimum
        && value <= maximum) {
      return value.intValue();
    }
    throw createError(
        node, "`%s` is `%s`. Use an integer from %d to %d.".formatted(key, text, minimum, maximum));
  }

  private Map<String, Node> readSettings(@Nullable Node node, List<String> validKeys) {
    Map<String, Node> settings = new HashMap<>();
    readMap(node, value -> value)
        .forEach(
            (name, value) -> {
              String key = name.text().toLowerCase(Locale.ROOT);
              if (!validKeys.contains(key)) {
                throw PeerConfig.createError(
                    file,
                    name.line(),
                    "unknown key `"
                        + name.text()
                        + "`. Use one of: "
                        + String.join(", ", validKeys)
                        + ".");
              }
              settings.put(key, value);
            });
    return settings;
  }

  private <T> Map<Name, T> readMap(@Nullable Node node, Function<Node, T> valueReader) {
    if (node == null || isNull(node)) {
      return Map.of();
    }
    if (!(node instanceof MappingNode mapping)) {
      throw createError(node, "expected `key: value` entries, with a space after the colon.");
    }
    Map<Name, T> entries = new LinkedHashMap<>();
    Set<String> keys = new HashSet<>();
    for (NodeTuple entry : mapping.getValue()) {
      Name name = readName(entry.getKeyNode());
      if (!keys.add(name.text().toLowerCase(Locale.ROOT))) {
        throw createError(
            entry.getKeyNode(), "duplicate key `" + name.text() + "`. Merge the two entries.");
      }
      entries.put(name, valueReader.apply(entry.getValueNode()));
    }
    return Collections.unmodifiableMap(entries);
  }

  private <T> List<T> readList(@Nullable Node node, Function<Node, T> itemReader) {
    if (node == null || isNull(node)) {
      return List.of();
    }
    if (!(node instanceof SequenceNode sequence)) {
      throw createError(node, "expected a list, such as `[first, second]`.");
    }
    return sequence.getValue().stream().map(itemReader).toList();
  }

  private Name readName(Node node) {
    return new Name(readText(node), node.getStartMark().getLine() + 1);
  }

  private @Nullable String readOptionalText(@Nullable Node node) {
    return node == null ? null : readText(node);
  }

  private String readViewSql(Node node, PeerConfig.Database database) {
    refuseProblem(node, ScalarCheck.findFoldedComment(readScalar(node), database.isMariaDb()));
    return readSql(node);
  }

  private String readSql(Node node) {
    refuseProblem(node, scalars.findTruncatedSql(readScalar(node)));
    return readText(node);
  }

  private String readCell(Node node) {
    refuseProblem(node, scalars.findCellProblem(readScalar(node)));
    return readText(node);
  }

  private String readText(Node node) {
    refuseProblem(node, ScalarCheck.findValueProblem(readScalar(node)));
    return readScalar(node).getValue();
  }

  private void refuseProblem(Node node, @Nullable String problem) {
    if (problem != null) {
      throw createError(node, problem);
    }
  }

  private ScalarNode readScalar(Node node) {
    if (node instanceof ScalarNode scalar && !isNull(node)) {
      return scalar;
    }
    throw createError(
        node,
        "expected one text value. Quote it if it is empty or `null`, or contains `: `, `[` or `{`.");
  }

  private static boolean isNull(Node node) {
    return node.getTag().equals(Tag.NULL);
  }

  private PeerQueryException createError(Node node, String message) {
    return PeerConfig.createError(file, node.getStartMark().getLine() + 1, message);
  }

  private static PeerQueryException createFileError(Path file, String message) {
    return new PeerQueryException(ErrorCode.INVALID_CONFIGURATION, file + " " + message);
  }
}
