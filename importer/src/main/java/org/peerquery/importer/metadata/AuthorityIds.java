package org.peerquery.importer.metadata;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Gives the ids of common authority files one spelling, so that members can join on them. */
final class AuthorityIds {
  /** Group 1 of {@code spellings} is the number. */
  private record AuthorityFile(String uriPrefix, Pattern spellings) {
    AuthorityFile(String uriPrefix, String prefixes, String number) {
      this(uriPrefix, Pattern.compile("(?i)(?:%s) ?(%s)/?".formatted(prefixes, number)));
    }
  }

  private static final List<AuthorityFile> FILES =
      List.of(
          new AuthorityFile(
              "https://d-nb.info/gnd/",
              "https?://d-nb\\.info/gnd/|\\((?:DE-588[abc]?|gnd|pnd)\\)",
              "[\\d-]+X?"),
          new AuthorityFile(
              "https://viaf.org/viaf/", "https?://(?:www\\.)?viaf\\.org/viaf/|\\(viaf\\)", "\\d+"),
          new AuthorityFile(
              "https://www.geonames.org/",
              "https?://(?:www\\.|sws\\.)?geonames\\.org/|\\(geonames\\)",
              "\\d+"),
          new AuthorityFile(
              "http://id.loc.gov/authorities/names/",
              "https?://id\\.loc\\.gov/authorities/names/|\\((?:DLC|lcnaf|naf)\\)",
              "n[a-z]? *\\d+"),
          new AuthorityFile(
              "http://www.wikidata.org/entity/",
              "https?://www\\.wikidata\\.org/(?:entity|wiki)/|\\(wikidata\\)",
              "Q\\d+"));

  private AuthorityIds() {}

  /**
   * Returns a URI for an id of a known file, and else the id in MARC's form {@code (source)id}.
   * Both arguments may be empty.
   */
  static String normalizeId(String source, String id) {
    // CMIF has this placeholder for all unknown correspondents.
    if (id.isEmpty() || id.toLowerCase(Locale.ROOT).endsWith("correspsearch.net/unknown")) {
      return "";
    }
    String qualified =
        source.isEmpty() || id.contains("://") || id.startsWith("(") ? id : "(" + source + ")" + id;
    for (AuthorityFile file : FILES) {
      Matcher matcher = file.spellings().matcher(qualified);
      if (matcher.matches()) {
        return file.uriPrefix() + matcher.group(1).replace(" ", "").replace('x', 'X');
      }
    }
    return qualified;
  }
}
