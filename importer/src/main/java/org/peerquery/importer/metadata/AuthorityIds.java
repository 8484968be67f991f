package org.peerquery.importer.metadata;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Gives the ids of common authority files one spelling, so that members can join on them. */
final class AuthorityIds {
  /** Group 1 of {@code spellings} is the number. A browser's address has more after it. */
  private record AuthorityFile(String uriPrefix, Pattern spellings) {
    AuthorityFile(String uriPrefix, String prefixes, String number) {
      this(
          uriPrefix,
          Pattern.compile(
              "(?i)(?:https?://)?(?:www\\.)?(?:%s) ?(%s)(?:\\.html|[/#?].*)?"
                  .formatted(prefixes, number)));
    }
  }

  private static final List<AuthorityFile> FILES =
      List.of(
          new AuthorityFile(
              "https://d-nb.info/gnd/",
              "d-nb\\.info/gnd/|\\((?:DE-588[abc]?|gnd|pnd)\\)",
              "[\\d-]+X?"),
          new AuthorityFile(
              "https://viaf.org/viaf/", "viaf\\.org/(?:[a-z]{2}/)?viaf/|\\(viaf\\)", "\\d+"),
          new AuthorityFile(
              "https://www.geonames.org/", "(?:sws\\.)?geonames\\.org/|\\(geonames\\)", "\\d+"),
          new AuthorityFile(
              "http://id.loc.gov/authorities/names/",
              "id\\.loc\\.gov/(?:authorities/(?:names/)?|rwo/agents/)|lccn\\.loc\\.gov/|\\((?:DLC|lcnaf|naf)\\)",
              "n[a-z]? *\\d+"),
          new AuthorityFile(
              "http://id.loc.gov/authorities/subjects/",
              "id\\.loc\\.gov/authorities/(?:subjects/)?|lccn\\.loc\\.gov/|\\((?:DLC|lcsh)\\)",
              "sh *\\d+"),
          new AuthorityFile(
              "http://id.loc.gov/authorities/genreForms/",
              "id\\.loc\\.gov/authorities/genreForms/|lccn\\.loc\\.gov/|\\((?:DLC|lcgft)\\)",
              "gf *\\d+"),
          new AuthorityFile(
              "http://www.wikidata.org/entity/",
              "wikidata\\.org/(?:entity|wiki)/|\\(wikidata\\)",
              "Q\\d+"));

  private static final String URI_SOURCE = "(uri)";
  private static final Pattern HOST = Pattern.compile("[a-z.-]+\\.(?:org|gov|info)/");

  private AuthorityIds() {}

  /**
   * Returns the first of {@code ids} that is of a known file, else the first URI, else the last.
   */
  static String chooseId(List<String> ids) {
    String chosen = "";
    for (String spelling : ids) {
      String id = normalizeId("", spelling);
      if (FILES.stream().anyMatch(file -> id.startsWith(file.uriPrefix()))) {
        return id;
      }
      if (!id.isEmpty() && !chosen.startsWith("http")) {
        chosen = id;
      }
    }
    return chosen;
  }

  /**
   * Returns a URI for an id of a known file, and else the id in MARC's form {@code (source)id}.
   * Both arguments may be empty.
   */
  static String normalizeId(String source, String id) {
    // CMIF has this placeholder for all unknown correspondents.
    if (id.isEmpty() || id.toLowerCase(Locale.ROOT).endsWith("correspsearch.net/unknown")) {
      return "";
    }
    String bare =
        id.regionMatches(true, 0, URI_SOURCE, 0, URI_SOURCE.length())
            ? id.substring(URI_SOURCE.length()).strip()
            : id;
    boolean isQualified =
        bare.contains("://") || bare.startsWith("(") || HOST.matcher(bare).lookingAt();
    String qualified = source.isEmpty() || isQualified ? bare : "(" + source + ")" + bare;
    for (AuthorityFile file : FILES) {
      Matcher matcher = file.spellings().matcher(qualified);
      if (matcher.matches()) {
        return file.uriPrefix() + matcher.group(1).replace(" ", "").replace('x', 'X');
      }
    }
    return qualified;
  }
}
