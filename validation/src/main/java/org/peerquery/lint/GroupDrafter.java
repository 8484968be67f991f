package org.peerquery.lint;

import static org.peerquery.lint.RuleDraft.formatConversion;
import static org.peerquery.lint.RuleDraft.formatIdentity;
import static org.peerquery.lint.RuleDraft.formatKey;
import static org.peerquery.lint.RuleDraft.quoteName;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.peerquery.lint.ValueGroup.Detail;
import org.peerquery.lint.ValueGroup.Facet;
import org.peerquery.lint.ValueGroup.Field;
import org.peerquery.lint.ValueGroup.LinkedTable;
import org.peerquery.logic.Meaning;
import org.peerquery.model.Column;
import org.peerquery.model.Table;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;

/**
 * Drafts what one pair of tables keeps in link tables, attribute-value tables and other detail
 * tables, on either side. Each value that it assigns is a guess.
 */
final class GroupDrafter {
  private static final String NAME_TEMPLATE = "'{}, {}'";
  private static final Set<String> AUTHORITY_FILES = Set.of("gnd", "viaf", "wikidata", "geonames");

  /** Of several roles with one meaning, these claim the least. */
  private static final Set<String> GENERAL_ROLES = Set.of("creator", "author", "aut", "cre");

  /** Groups of one source table that differ only in their codes. */
  private record Selection(ValueGroup group, List<Object> codes) {}

  /** A source table's rows that go to {@code target}, with {@code codeSql} as their code. */
  private record Transfer(Object source, ValueGroup target, @Nullable String codeSql) {}

  private final Table from;
  private final Table table;
  private final List<ValueGroup> sourceGroups;
  private final ValueGroups targetGroups;
  private final TablePairing pairing;
  private final BiFunction<Table, Table, RuleDraft> addRule;
  private final Set<List<Object>> usedFields = new HashSet<>();

  /** {@code addRule} takes a source table and a target table. */
  GroupDrafter(
      TablePairing.Pair pair,
      ValueGroups sourceGroups,
      ValueGroups targetGroups,
      TablePairing pairing,
      BiFunction<Table, Table, RuleDraft> addRule) {
    from = pair.source();
    table = pair.target();
    List<ValueGroup> groups = sourceGroups.listGroups(from);
    // Where the codes are known, each has its own group.
    this.sourceGroups =
        groups.stream()
            .filter(
                group ->
                    group.code() != null
                        || groups.stream()
                            .noneMatch(
                                other ->
                                    other.code() != null
                                        && Objects.equals(other.detail(), group.detail())))
            .toList();
    this.targetGroups = targetGroups;
    this.pairing = pairing;
    this.addRule = addRule;
  }

  /** Returns the value for {@code column} of the target's record, or null if no group has one. */
  @Nullable String draftColumn(RuleDraft rule, Column column) {
    ValueGroup target = targetGroups.findColumnGroup(table, column);
    if (target == null || target.topic().isEmpty()) {
      return null;
    }
    for (ValueGroup group : sourceGroups) {
      String value =
          group.topic().equals(target.topic()) ? draftColumn(rule, group, target, column) : null;
      if (value != null) {
        return value;
      }
    }
    return null;
  }

  /**
   * Drafts {@code column} from {@code match} if one of them is a foreign key to a row with more
   * than a name. Returns null otherwise.
   */
  @Nullable String draftLookup(RuleDraft rule, Column match, Column column) {
    ValueGroup group =
        sourceGroups.stream().filter(each -> each.hasColumn(match)).findFirst().orElse(null);
    ValueGroup target = targetGroups.findColumnGroup(table, column);
    if (group == null || target == null || group.isInline() == target.isInline()) {
      return null;
    }
    boolean needsGroup =
        group.listFields(Facet.VALUE).isEmpty()
            || target.listFields(Facet.VALUE).isEmpty()
            || (group.isInline() && !group.listFields(Facet.AUTHORITY).isEmpty());
    return needsGroup ? draftColumn(rule, group, target, column) : null;
  }

  private @Nullable String draftColumn(
      RuleDraft rule, ValueGroup group, ValueGroup target, Column column) {
    Selection selection = selectTopic(group);
    String value =
        target.isInline()
            ? draftInlineColumn(rule, selection, target, column)
            : draftLink(rule, selection, target, true);
    if (value != null) {
      rule.markGuess(column);
    }
    return value;
  }

  private Selection selectTopic(ValueGroup group) {
    return new Selection(
        group,
        sourceGroups.stream()
            .filter(other -> Objects.equals(other.detail(), group.detail()))
            .filter(other -> other.topic().equals(group.topic()))
            .map(ValueGroup::code)
            .filter(Objects::nonNull)
            .toList());
  }

  private @Nullable String draftInlineColumn(
      RuleDraft rule, Selection selection, ValueGroup target, Column column) {
    ValueGroup group = selection.group();
    Field field =
        target.fields().stream()
            .filter(each -> each.column().equals(column))
            .findFirst()
            .orElseThrow();
    List<Field> inputs = findInputs(group, field);
    // The columns of the two records are already paired, except for the parts of a name.
    if (inputs.isEmpty()
        || (group.isInline() && inputs.getFirst().facet() == field.facet())
        || !usedFields.add(List.of(group.topic(), inputs, field.facet()))) {
      return null;
    }
    return formatValue(rule, selection, inputs, field, true);
  }

  /**
   * Adds the rules for the target's detail tables, except {@code filledTables}. {@code recordRule}
   * fills its record.
   */
  void draftDetails(RuleDraft recordRule, Set<Table> filledTables) {
    Set<Set<Meaning>> filledTopics = new HashSet<>();
    for (Column column : recordRule.listFilledColumns()) {
      ValueGroup group = targetGroups.findColumnGroup(table, column);
      if (group != null) {
        filledTopics.add(group.topic());
      }
    }
    List<ValueGroup> targets = new ArrayList<>();
    for (ValueGroup group : targetGroups.listGroups(table)) {
      Detail detail = group.detail();
      if (detail != null && detail.reference().local() && !filledTables.contains(detail.table())) {
        targets.add(group);
      }
    }
    Map<Transfer, Selection> transfers = new LinkedHashMap<>();
    for (ValueGroup group : sourceGroups) {
      targets.stream()
          .filter(target -> rankTarget(group, target) >= 0)
          .filter(target -> target.code() != null || !filledTopics.contains(group.topic()))
          .min(
              Comparator.comparingInt((ValueGroup target) -> rankTarget(group, target))
                  .thenComparing(target -> !GENERAL_ROLES.contains(stripNamespace(target.label()))))
          .ifPresent(
              target -> {
                Transfer transfer =
                    new Transfer(
                        Objects.requireNonNullElse(group.detail(), group),
                        target,
                        formatCode(group, target));
                Selection selection =
                    transfers.computeIfAbsent(
                        transfer, _ -> new Selection(group, new ArrayList<>()));
                if (group.code() != null) {
                  selection.codes().add(group.code());
                }
              });
    }
    transfers.forEach(this::draftDetail);
  }

  /** Returns 0 for the best {@code target} of {@code group}, and -1 for one that cannot hold it. */
  private static int rankTarget(ValueGroup group, ValueGroup target) {
    boolean hasSameEntity =
        !group.topic().isEmpty() && group.getEntity().equals(target.getEntity());
    Column codeColumn = target.getCodeColumn();
    if (target.code() != null) {
      if ((hasSameEntity || group.isAttribute() || target.isAttribute())
          && stripNamespace(group.label()).equals(stripNamespace(target.label()))) {
        return 0;
      }
      return hasSameEntity
              && group.topic().equals(target.topic())
              && (target.isAttribute() || target.hasKnownRole())
          ? 1
          : -1;
    }
    if (target.isAttribute()) {
      return codeColumn != null && codeColumn.referencedTable() == null ? 4 : -1;
    }
    if (!hasSameEntity) {
      return -1;
    }
    return group.topic().equals(target.topic()) ? 2 : target.hasKnownRole() ? -1 : 3;
  }

  /** Returns {@code creator} for {@code dcterms:Creator}. */
  private static String stripNamespace(String label) {
    return label.replaceFirst("(?s).*[:/#]", "").toLowerCase(Locale.ROOT);
  }

  /** Returns the target's own code, or else the source's label if the target takes any text. */
  private static @Nullable String formatCode(ValueGroup group, ValueGroup target) {
    Column codeColumn = target.getCodeColumn();
    if (target.code() != null) {
      return Values.formatLiteral(target.code());
    }
    if (codeColumn == null || codeColumn.referencedTable() != null) {
      return null;
    }
    if (group.code() == null && group.hasKnownRole()) {
      return Values.formatLiteral(group.topic().iterator().next().name().toLowerCase(Locale.ROOT));
    }
    return group.code() != null || (target.isAttribute() && group.getCodeColumn() == null)
        ? Values.formatLiteral(group.label())
        : null;
  }

  private void draftDetail(Transfer transfer, Selection selection) {
    ValueGroup target = transfer.target();
    if (!hasInputs(selection.group(), target)) {
      return;
    }
    Detail detail = Objects.requireNonNull(target.detail());
    RuleDraft rule = addRule.apply(from, detail.table());
    rule.assignColumn(detail.reference(), formatKey(from.name(), formatIdentity("s", from)), false);
    Column codeColumn = detail.codeColumn();
    if (codeColumn != null) {
      Column sourceColumn = selection.group().getCodeColumn();
      boolean isCopied =
          transfer.codeSql() == null
              && sourceColumn != null
              && sourceColumn.referencedTable() == null
              && codeColumn.referencedTable() == null;
      rule.assignGuess(
          codeColumn,
          isCopied && sourceColumn != null
              ? formatConversion(joinDetail(rule, selection, false), sourceColumn, codeColumn)
              : transfer.codeSql());
    }
    if (target.link() == null) {
      assignFields(rule, selection, target, null);
    } else {
      rule.assignGuess(target.link(), draftLink(rule, selection, target, false));
      requireInlineValue(rule, selection.group());
    }
  }

  /** Returns the key of the row that {@code target} links, and adds the rules for that row. */
  private @Nullable String draftLink(
      RuleDraft rule, Selection selection, ValueGroup target, boolean isOptional) {
    ValueGroup group = selection.group();
    LinkedTable read = findKeyTable(group);
    LinkedTable written = findKeyTable(target);
    if (read != null && written != null && pairing.isPaired(read.table(), written.table().name())) {
      return formatKey(
          read.table().name(),
          formatIdentity(joinLinkedTable(rule, selection, read, isOptional), read.table()));
    }
    if (!hasInputs(group, target)) {
      return null;
    }
    for (LinkedTable linked :
        target.fields().stream().map(Field::linkedTable).distinct().toList()) {
      RuleDraft linkedRule = addRule.apply(from, Objects.requireNonNull(linked).table());
      linkedRule.assignColumn(linked.key(), formatRowKey(linkedRule, selection, false), false);
      assignFields(linkedRule, selection, target, linked);
    }
    return formatRowKey(rule, selection, isOptional);
  }

  /** Returns the table that the link of {@code group} references, if it has a field. */
  private static @Nullable LinkedTable findKeyTable(ValueGroup group) {
    Column link = group.link();
    return group.fields().stream()
        .map(Field::linkedTable)
        .filter(Objects::nonNull)
        .filter(linked -> link != null && linked.table().name().equals(link.referencedTable()))
        .findFirst()
        .orElse(null);
  }

  /** Makes a key from the source row, since one from a name would merge homonyms. */
  private String formatRowKey(RuleDraft rule, Selection selection, boolean isOptional) {
    ValueGroup group = selection.group();
    Detail detail = group.detail();
    Table row = detail == null ? from : detail.table();
    return formatKey(
        row.name() + "." + group.label(),
        formatIdentity(joinDetail(rule, selection, isOptional), row));
  }

  private static boolean hasInputs(ValueGroup group, ValueGroup target) {
    return target.fields().stream().anyMatch(field -> !findInputs(group, field).isEmpty());
  }

  private static void assignFields(
      RuleDraft rule, Selection selection, ValueGroup target, @Nullable LinkedTable linkedTable) {
    Set<List<Object>> usedInputs = new HashSet<>();
    for (Field field :
        target.fields().stream().sorted(Comparator.comparing(Field::facet)).toList()) {
      if (Objects.equals(field.linkedTable(), linkedTable)) {
        List<Field> inputs = findInputs(selection.group(), field);
        rule.assignGuess(
            field.column(),
            inputs.isEmpty() || !usedInputs.add(List.of(inputs, field.facet()))
                ? null
                : formatValue(rule, selection, inputs, field, false));
      }
    }
    requireInlineValue(rule, selection.group());
  }

  /** A record without the value gets no detail row. */
  private static void requireInlineValue(RuleDraft rule, ValueGroup group) {
    if (group.isInline()) {
      group.fields().stream()
          .min(Comparator.comparing(Field::facet))
          .ifPresent(field -> rule.requireValue(field.column()));
    }
  }

  /** Returns the fields of {@code group} that give {@code field}: one, two for a name, or none. */
  private static List<Field> findInputs(ValueGroup group, Field field) {
    String name = field.column().name();
    List<Field> candidates =
        group.listFields(field.facet()).stream()
            .filter(input -> formatConversion("s", input.column(), field.column()) != null)
            .filter(
                input ->
                    field.facet() == Facet.OTHER
                        ? NameMatcher.matchesName(input.column().name(), name)
                        : !namesOtherAuthority(input.column().name(), name))
            .sorted(
                Comparator.comparing(
                    input -> !NameMatcher.matchesName(input.column().name(), name)))
            .limit(1)
            .toList();
    if (!candidates.isEmpty() || field.column().type() != ValueType.TEXT) {
      return candidates;
    }
    List<Facet> facets =
        switch (field.facet()) {
          case VALUE -> List.of(Facet.SURNAME, Facet.FORENAME);
          case SURNAME, FORENAME -> List.of(Facet.VALUE);
          case AUTHORITY, OTHER -> List.of();
        };
    List<Field> inputs =
        facets.stream()
            .flatMap(facet -> group.listFields(facet).stream().limit(1))
            .filter(input -> input.column().type() == ValueType.TEXT)
            .toList();
    return inputs.size() == facets.size() ? inputs : List.of();
  }

  private static boolean namesOtherAuthority(String left, String right) {
    List<String> leftFiles = Meaning.streamWords(left).filter(AUTHORITY_FILES::contains).toList();
    List<String> rightFiles = Meaning.streamWords(right).filter(AUTHORITY_FILES::contains).toList();
    return !leftFiles.isEmpty() && !rightFiles.isEmpty() && !leftFiles.equals(rightFiles);
  }

  private static @Nullable String formatValue(
      RuleDraft rule, Selection selection, List<Field> inputs, Field field, boolean isOptional) {
    List<String> values = new ArrayList<>();
    for (Field input : inputs) {
      String alias =
          input.linkedTable() == null
              ? joinDetail(rule, selection, isOptional)
              : joinLinkedTable(rule, selection, input.linkedTable(), isOptional);
      values.add(formatConversion(alias, input.column(), field.column()));
    }
    if (inputs.getFirst().facet() == field.facet()) {
      return values.getFirst();
    }
    return field.facet() == Facet.VALUE
        ? "FORMAT_TEXT(%s, %s)".formatted(NAME_TEMPLATE, String.join(", ", values))
        : "PARSE_TEXT(%s, %s, %d)"
            .formatted(NAME_TEMPLATE, values.getFirst(), field.facet() == Facet.SURNAME ? 1 : 2);
  }

  /** Returns the alias of the selected detail rows, or that of the record if there are none. */
  private static String joinDetail(RuleDraft rule, Selection selection, boolean isOptional) {
    Detail detail = selection.group().detail();
    if (detail == null) {
      return "s";
    }
    List<String> conditions = new ArrayList<>();
    conditions.add(
        quoteName(detail.reference().name()) + " = s." + quoteName(detail.recordKey().name()));
    if (detail.codeColumn() != null && !selection.codes().isEmpty()) {
      String codes =
          selection.codes().stream().map(Values::formatLiteral).collect(Collectors.joining(", "));
      conditions.add(
          quoteName(detail.codeColumn().name())
              + (selection.codes().size() == 1 ? " = " + codes : " IN (" + codes + ")"));
    }
    return rule.addJoin(detail.table(), conditions, isOptional);
  }

  private static String joinLinkedTable(
      RuleDraft rule, Selection selection, LinkedTable linked, boolean isOptional) {
    String link =
        joinDetail(rule, selection, isOptional)
            + "."
            + quoteName(Objects.requireNonNull(selection.group().link()).name());
    return rule.addJoin(
        linked.table(), List.of(quoteName(linked.key().name()) + " = " + link), isOptional);
  }
}
