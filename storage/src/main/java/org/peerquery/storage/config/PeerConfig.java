package org.peerquery.storage.config;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.Volunteering;

/**
 * The contents of {@code peer.yaml}. Names are as written; {@code Catalog} resolves them against
 * the database.
 *
 * @param source what replaces the database at each publish, or null
 * @param tables the listed tables, or null for {@code all}
 * @param fileText the content of {@code file} when it was loaded
 * @param views the SQL of each view by name
 */
public record PeerConfig(
    Path file,
    String fileText,
    Database database,
    @Nullable Source source,
    @Nullable List<Name> tables,
    Map<Name, String> views,
    Declarations declarations,
    LoadLimit loadLimit,
    Publishing publishing,
    Volunteering volunteering,
    List<SavedSearch> searches,
    SearchBoxSettings searchBox) {
  public static final String FILE_NAME = "peer.yaml";
  public static final String DEFAULT_DATABASE = "catalog.db";

  /** Throws {@code INVALID_CONFIGURATION} with the line and the remedy. */
  public static PeerConfig loadFile(Path peerYaml) {
    return loadFile(peerYaml, Publishing.DEFAULT);
  }

  /** {@code defaults} supplies the snapshot settings that the file omits. */
  public static PeerConfig loadFile(Path peerYaml, Publishing defaults) {
    return new PeerConfigParser(peerYaml, PeerConfigParser.readFile(peerYaml), defaults)
        .parseConfig();
  }

  /** Parses the {@link #fileText} of an earlier load, whatever {@code peerYaml} contains now. */
  public static PeerConfig parseText(Path peerYaml, String fileText) {
    return new PeerConfigParser(peerYaml, fileText, Publishing.DEFAULT).parseConfig();
  }

  /** Returns the configuration of a {@code file} that names a database and publishes nothing. */
  public static PeerConfig ofDatabase(Path file, Database database) {
    return new PeerConfig(
        file,
        "",
        database,
        null,
        List.of(),
        Map.of(),
        Declarations.NONE,
        LoadLimit.DEFAULT,
        Publishing.DEFAULT,
        Volunteering.NONE,
        List.of(),
        SearchBoxSettings.DEFAULT);
  }

  public boolean publishesSnapshots() {
    return publishing.mode() == Publishing.Mode.SNAPSHOT;
  }

  /** A table name or {@code table.column}, with its line for error messages. */
  public record Name(String text, int line) {}

  /**
   * Where the database is, and how to log in.
   *
   * @param location a JDBC URL, or the path of an SQLite file relative to {@code peer.yaml}
   * @param passwordVariable the environment variable that holds the password
   * @param passwordFile the file that holds the password, relative to {@code peer.yaml}
   */
  public record Database(
      String location,
      @Nullable String user,
      @Nullable String passwordVariable,
      @Nullable String passwordFile) {
    /** Returns whether this is an SQLite file. */
    public boolean isEmbedded() {
      return location.startsWith("jdbc:sqlite:")
          || !(location.startsWith("jdbc:") || location.contains("://"));
    }

    /** Also true for MySQL, which has the same dialect. */
    public boolean isMariaDb() {
      return location.startsWith("jdbc:mariadb:") || location.startsWith("jdbc:mysql:");
    }

    /** Omits the URL's parameters and user information, which can hold a password. */
    @Override
    public String toString() {
      return location
          .replaceFirst("(?is)([?;&]\\w+=|password=).*", "")
          .replaceFirst("//[^/]*@", "//")
          .replaceFirst("(?s)[?;&].*", "")
          .replaceFirst("//.*@", "//")
          .replaceFirst("(//[^/:\\[]*):(?!\\d+([/,]|$)).*", "$1");
    }
  }

  /**
   * The load that the member allows on its database.
   *
   * @param connections the most subqueries that run on the database at once
   * @param busyPercent the largest share of time for which each connection works
   */
  public record LoadLimit(int connections, int busyPercent) {
    public static final LoadLimit DEFAULT = new LoadLimit(3, 100);
  }

  /** A query that the web console offers as a form, with one label for each {@code ?}. */
  public record SavedSearch(
      String title,
      String sql,
      List<String> parameterLabels,
      boolean isPublic,
      @Nullable Counts counts) {
    /** A link names its search by title, so a repeated title gets the search's position. */
    public static List<SavedSearch> disambiguateTitles(List<SavedSearch> searches) {
      Set<String> allTitles = new HashSet<>(searches.stream().map(SavedSearch::title).toList());
      Set<String> earlierTitles = new HashSet<>();
      List<SavedSearch> renamed = new ArrayList<>();
      for (SavedSearch search : searches) {
        String title = search.title();
        if (!earlierTitles.add(title)) {
          do {
            title += " (" + (renamed.size() + 1) + ")";
          } while (!allTitles.add(title));
        }
        renamed.add(
            new SavedSearch(
                title, search.sql(), search.parameterLabels(), search.isPublic(), search.counts()));
      }
      return renamed;
    }
  }

  /**
   * How the web console counts the records of a saved search.
   *
   * @param table the alias of the counted table in the search's SQL
   * @param year the SQL expression of a record's year
   * @param noun the singular noun for a record
   */
  public record Counts(String table, @Nullable String year, String noun) {}

  public static PeerQueryException createError(Path file, int line, String message) {
    return new PeerQueryException(
        ErrorCode.INVALID_CONFIGURATION, file + ", line " + line + ": " + message);
  }
}
