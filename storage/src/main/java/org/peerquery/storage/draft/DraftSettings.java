package org.peerquery.storage.draft;

import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** The settings of a draft. A proposal is written as a comment, and takes effect without its #. */
public final class DraftSettings {
  enum Section {
    TYPES("These types keep the stored values that would read as NULL."),
    LOCAL("A local column holds row numbers, which mean nothing outside this database."),
    SHARED("These keys mean the same in every archive, so members join on them."),
    PEER_SCOPED("These keys are visible to members, and unique only within this archive."),
    REFERENCES("Foreign keys that the database does not declare."),
    RECORDS("The column that names a row's record, so that a record is counted once."),
    CODE_TABLES(
        "Rules that join a code table pass other members' rows on. Every member keeps a copy of its rows."),
    DEFAULTS("Other members' rows lack these columns. With a default they pass a rule's filter.");

    private final String explanation;

    Section(String explanation) {
      this.explanation = explanation;
    }
  }

  private record Line(String yaml, String reason, boolean proposed) {}

  private static final Pattern CONTROL =
      Pattern.compile("[\\p{Cc}\\p{Cs}\\p{Zl}\\p{Zp}\\uFFFE\\uFFFF]");

  private final Map<Section, Map<String, Line>> lines = new EnumMap<>(Section.class);

  /**
   * {@code value} is empty for a key that takes a list. The first setting for a name stays, and
   * replaces a proposal.
   */
  void addSetting(Section section, Object name, String value, String reason) {
    addLine(section, name.toString(), value, reason, false);
  }

  void addProposal(Section section, Object name, String value, String reason) {
    addLine(section, name.toString(), value, reason, true);
  }

  boolean containsName(Section section, Object name) {
    return lines.getOrDefault(section, Map.of()).containsKey(name.toString());
  }

  long countLines(boolean proposed) {
    return lines.values().stream()
        .flatMap(byName -> byName.values().stream())
        .filter(line -> line.proposed() == proposed)
        .count();
  }

  void appendYaml(StringBuilder draft) {
    lines.forEach(
        (section, byName) -> {
          // A key without entries is valid, so a proposal needs only its own line changed.
          draft.append(
              "\n# %s\n%s:\n"
                  .formatted(section.explanation, section.name().toLowerCase(Locale.ROOT)));
          for (Line line : byName.values()) {
            draft.append(
                "  %s%s  # %s\n"
                    .formatted(
                        line.proposed() ? "# " : "", line.yaml(), escapeControls(line.reason())));
          }
        });
  }

  private void addLine(
      Section section, String name, String value, String reason, boolean proposed) {
    String yaml =
        value.isEmpty() ? "- " + quoteText(name) : quoteText(name) + ": " + quoteText(value);
    lines
        .computeIfAbsent(section, _ -> new LinkedHashMap<>())
        .merge(
            name,
            new Line(yaml, reason, proposed),
            (saved, added) -> saved.proposed() && !proposed ? added : saved);
  }

  /** Returns a YAML scalar on one line, so that a name cannot end a comment. */
  public static String quoteText(String text) {
    boolean plain =
        text.matches("[\\p{L}\\p{N}_][\\p{L}\\p{N}_./-]*") && !text.equalsIgnoreCase("null");
    return plain
        ? text
        : '"' + escapeControls(text.replace("\\", "\\\\").replace("\"", "\\\"")) + '"';
  }

  static String escapeControls(String text) {
    return CONTROL
        .matcher(text)
        .replaceAll(match -> "\\\\u%04X".formatted((int) match.group().charAt(0)));
  }
}
