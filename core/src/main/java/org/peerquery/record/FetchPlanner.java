package org.peerquery.record;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Constraint;
import org.peerquery.logic.Domain;
import org.peerquery.logic.DomainPushdown;
import org.peerquery.logic.Interval;
import org.peerquery.logic.OutputSources;
import org.peerquery.logic.Prefixes;
import org.peerquery.logic.Preimages;
import org.peerquery.logic.Selection;
import org.peerquery.logic.Term;
import org.peerquery.logic.Terms;
import org.peerquery.logic.WordDisjunction;
import org.peerquery.model.BitSets;
import org.peerquery.model.ValueFunction;

/**
 * Turns the filters of a request into a {@link Locator} for each goal. Any subset of the filters'
 * consequences gives a right one. It takes the values, words and prefixes, and the ranges and codes
 * only if there are none of those, so that a person's records also serve a search within a period.
 * Used once.
 */
final class FetchPlanner {
  /**
   * A consequence of one filter for the row of one atom of a feature.
   *
   * @param source has the first column that {@code term} reads
   */
  private record Condition(
      int feature, RecordFactor.SlotSource source, Term term, Domain domain, boolean isSelective) {
    /** Returns a number that is equal for the conditions on one row. The anchor is shared. */
    long getRowId() {
      return source.atomIndex() == 0 ? 0 : (long) feature << Integer.SIZE | source.atomIndex();
    }
  }

  /**
   * What the filters imply for one feature.
   *
   * @param conditions null if no tuple passes
   * @param conversions the filters on converted cells of one row, before their inversion
   * @param alternatives one of which holds, unless there are none
   */
  private record Screening(
      int filterCount,
      @Nullable List<Condition> conditions,
      List<Condition> conversions,
      List<Condition> alternatives) {}

  private static final Screening UNFILTERED = new Screening(0, List.of(), List.of(), List.of());
  private static final Comparator<Condition> CONDITION_ORDER =
      Comparator.<Condition>comparingInt(condition -> condition.source().path().getId())
          .thenComparingInt(condition -> condition.source().column());

  private final RecordSchema schema;
  private final List<RecordFeature> features;
  private final List<Selection.Filter> filters;
  private final OutputSources.SourceTest test;
  private final @Nullable Screening[] screenings;
  private final List<RecordFetch> fetches = new ArrayList<>(1);

  /** An empty list stands for features whose filters no record passes. */
  private final Map<BitSet, List<RecordFetch>> fetchesByFeatures = new HashMap<>();

  FetchPlanner(
      RecordSchema schema,
      List<RecordFeature> features,
      List<Selection.Filter> filters,
      OutputSources.SourceTest test) {
    this.schema = schema;
    this.features = features;
    this.filters = filters;
    this.test = test;
    screenings = new Screening[features.size()];
  }

  /**
   * Returns null if the filters do not narrow the anchor rows of a goal, or if a {@link
   * JoinPrecondition} may hold.
   */
  @Nullable List<RecordFetch> listFetches(List<int[]> goals) {
    for (int index = 0; index < features.size(); index++) {
      if (!features.get(index).factor().isExact(test)) {
        return null;
      }
    }
    BitSet filteredFeatures = new BitSet(features.size());
    for (int goalIndex = 0; goalIndex < goals.size(); goalIndex++) {
      int[] goal = goals.get(goalIndex);
      if (!selectFilteredFeatures(goal, filteredFeatures)) {
        continue;
      }
      List<RecordFetch> goalFetches = fetchesByFeatures.get(filteredFeatures);
      if (goalFetches == null) {
        goalFetches = findFetches(BitSets.listIndexes(filteredFeatures));
        if (goalFetches == null) {
          return null;
        }
        fetchesByFeatures.put((BitSet) filteredFeatures.clone(), goalFetches);
      }
      for (RecordFetch fetch : goalFetches) {
        fetch.addGoal(goalIndex, goal, features);
      }
    }
    return fetches;
  }

  /** Returns null if the filters of {@code filteredFeatures} do not narrow the anchor rows. */
  private @Nullable List<RecordFetch> findFetches(int[] filteredFeatures) {
    List<Condition> conditions = listConditions(filteredFeatures);
    if (conditions == null) {
      return List.of();
    }
    for (int feature : filteredFeatures) {
      List<Condition> alternatives = getScreening(feature).alternatives();
      if (!alternatives.isEmpty() && conditions.stream().noneMatch(Condition::isSelective)) {
        return alternatives.stream()
            .map(condition -> findFetch(new ArrayList<>(List.of(condition))))
            .distinct()
            .toList();
      }
    }
    return conditions.isEmpty() ? null : List.of(findFetch(conditions));
  }

  /** Returns false if {@code goal} has no row that passes the filters. */
  @SuppressWarnings("ReferenceEquality") // UNFILTERED is a marker.
  private boolean selectFilteredFeatures(int[] goal, BitSet filtered) {
    filtered.clear();
    int filterCount = 0;
    for (int feature : goal) {
      Screening screening = getScreening(feature);
      if (screening == UNFILTERED) {
        continue;
      }
      if (screening.conditions() == null) {
        return false;
      }
      filterCount += screening.filterCount();
      if (!screening.conditions().isEmpty() || !screening.alternatives().isEmpty()) {
        filtered.set(feature);
      }
    }
    return filterCount >= filters.size();
  }

  /** Returns null if no record passes the filters of {@code filteredFeatures}. */
  private @Nullable List<Condition> listConditions(int[] filteredFeatures) {
    List<Condition> conditions = new ArrayList<>();
    Map<Long, List<Condition>> conversionsByRow = new HashMap<>(0);
    for (int feature : filteredFeatures) {
      List<Condition> own = getScreening(feature).conditions();
      conditions.addAll(own == null ? List.of() : own);
      for (Condition conversion : getScreening(feature).conversions()) {
        conversionsByRow
            .computeIfAbsent(conversion.getRowId(), _ -> new ArrayList<>(2))
            .add(conversion);
      }
    }
    for (List<Condition> conversions : conversionsByRow.values()) {
      if (conversions.size() > 1 && !invertConversions(conversions, conditions)) {
        return null;
      }
    }
    return conditions;
  }

  /**
   * Inverts the {@code conversions} of one row together. A surname and a forename that are parsed
   * from one column give its value, but each by itself only a pattern. Such a value replaces the
   * {@code conditions} that start at its column. Returns false if no row has it.
   */
  private boolean invertConversions(List<Condition> conversions, List<Condition> conditions) {
    Condition first = conversions.getFirst();
    JoinPath path = first.source().path();
    @Nullable Domain[] preimages = new Domain[schema.getColumnCount(path.getTableIndex())];
    DomainPushdown.pushConstraints(
        conversions.stream()
            .map(each -> new Constraint.Member(each.term(), each.domain()))
            .toList(),
        preimages);
    for (int column = 0; column < preimages.length; column++) {
      Domain preimage = preimages[column];
      if (preimage == null || preimage.getPoints() == null) {
        continue;
      }
      if (preimage.isEmpty() || test.excludesDomain(path.getTableIndex(), column, preimage)) {
        return false;
      }
      var source = new RecordFactor.SlotSource(first.source().atomIndex(), path, column);
      conditions.removeIf(
          each -> each.getRowId() == first.getRowId() && each.source().equals(source));
      conditions.add(
          new Condition(
              first.feature(), source, new Term.Variable(column), preimage, isSelective(preimage)));
    }
    return true;
  }

  private RecordFetch findFetch(List<Condition> conditions) {
    if (conditions.size() > 1 && conditions.stream().anyMatch(Condition::isSelective)) {
      conditions.removeIf(condition -> !condition.isSelective());
    }
    Locator locator =
        createLocator(
            features.get(conditions.getFirst().feature()).factor().getAnchor(), conditions);
    for (RecordFetch fetch : fetches) {
      if (fetch.getLocator().equals(locator)) {
        return fetch;
      }
    }
    fetches.add(new RecordFetch(schema, locator));
    return fetches.getLast();
  }

  private static Locator createLocator(JoinPath anchor, List<Condition> conditions) {
    conditions.sort(CONDITION_ORDER);
    Map<Long, List<Condition>> conditionsByRow = new LinkedHashMap<>(2);
    for (Condition condition : conditions) {
      conditionsByRow.computeIfAbsent(condition.getRowId(), _ -> new ArrayList<>(2)).add(condition);
    }
    List<Locator.Branch> branches = new ArrayList<>(conditionsByRow.size());
    List<Domain> domains = new ArrayList<>(conditions.size());
    for (List<Condition> rowConditions : conditionsByRow.values()) {
      List<Term> terms = new ArrayList<>(rowConditions.size());
      for (Condition condition : rowConditions) {
        terms.add(condition.term());
        domains.add(condition.domain());
      }
      branches.add(new Locator.Branch(rowConditions.getFirst().source().path(), terms));
    }
    return new Locator(new Locator.Structure(anchor, branches), domains);
  }

  private Screening getScreening(int feature) {
    Screening screening = screenings[feature];
    if (screening == null) {
      screening = screenFeature(feature);
      screenings[feature] = screening;
    }
    return screening;
  }

  private Screening screenFeature(int feature) {
    if (features.get(feature).factor().isEmpty()) {
      return new Screening(0, null, List.of(), List.of());
    }
    boolean isFiltered = false;
    for (int index = 0; index < filters.size(); index++) {
      isFiltered |= features.get(feature).findCellIndex(filters.get(index).column()) >= 0;
    }
    if (!isFiltered) {
      return UNFILTERED;
    }
    int filterCount = 0;
    List<Condition> conditions = new ArrayList<>(0);
    List<Condition> conversions = new ArrayList<>(0);
    List<Condition> alternatives = new ArrayList<>(0);
    for (RecordFeature.Cell cell : features.get(feature).cells()) {
      for (Selection.Filter filter : filters) {
        if (filter.column() == cell.column()) {
          filterCount++;
          if (!addConditions(feature, cell, filter.domain(), conditions, alternatives)) {
            return new Screening(filterCount, null, List.of(), List.of());
          }
          // The joint inversion is not memoized, so a list of values takes no part in it.
          Term term = cell.conversion().term();
          if (filters.size() > 1
              && term instanceof Term.Call
              && !hasCodeList(term)
              && filter.domain().intervals().size() == 1) {
            addConvertedCondition(feature, cell, filter.domain(), conversions);
          }
        }
      }
    }
    return new Screening(filterCount, conditions, conversions, alternatives);
  }

  /** Returns false if no value of {@code cell} lies in {@code domain}. */
  private boolean addConditions(
      int feature,
      RecordFeature.Cell cell,
      Domain domain,
      List<Condition> conditions,
      List<Condition> alternatives) {
    RecordFactor factor = features.get(feature).factor();
    Term term = cell.conversion().term();
    Preimages preimages = test.findPreimages(term, cell.slots().length, domain);
    boolean isCode = hasCodeList(term);
    if (domain.isEmpty()
        || preimages.isExcludedBy(
            (argument, preimage) -> {
              RecordFactor.SlotSource source = factor.findSlotSource(cell.slots()[argument]);
              return preimage.isEmpty()
                  || (source != null
                      && !isCode
                      && test.excludesDomain(
                          source.path().getTableIndex(), source.column(), preimage));
            })) {
      return false;
    }
    int previousCount = conditions.size();
    // Memoized preimages can be those of a conversion with another number of arguments.
    int invertedCount =
        preimages.words() == null
            ? Math.min(cell.slots().length, preimages.byVariable().length)
            : 0;
    for (int argument = 0; argument < invertedCount; argument++) {
      Domain preimage = preimages.byVariable()[argument];
      RecordFactor.SlotSource source = factor.findSlotSource(cell.slots()[argument]);
      if (preimage != null && source != null) {
        conditions.add(
            new Condition(
                feature,
                source,
                new Term.Variable(source.column()),
                preimage,
                !isCode && isSelective(preimage)));
      }
    }
    if (conditions.size() == previousCount) {
      addWordConditions(feature, cell, domain, preimages.words(), conditions, alternatives);
    }
    return true;
  }

  /**
   * Locates a converted text by the words of the stored columns, which an index finds and which
   * other conversions share.
   */
  private void addWordConditions(
      int feature,
      RecordFeature.Cell cell,
      Domain domain,
      @Nullable WordDisjunction words,
      List<Condition> conditions,
      List<Condition> alternatives) {
    List<List<Condition>> choices =
        words == null ? List.of() : listWordChoices(feature, cell, words);
    if (!choices.isEmpty() && choices.stream().allMatch(choice -> choice.size() == 1)) {
      choices.forEach(conditions::addAll);
      return;
    }
    int previousCount = conditions.size();
    addConvertedCondition(feature, cell, domain, conditions);
    if (conditions.size() == previousCount && !choices.isEmpty() && alternatives.isEmpty()) {
      alternatives.addAll(choices.getFirst());
    }
  }

  /** Lists for each word the columns that may have it, or nothing if a column is unknown. */
  private List<List<Condition>> listWordChoices(
      int feature, RecordFeature.Cell cell, WordDisjunction words) {
    RecordFactor factor = features.get(feature).factor();
    List<List<Condition>> choices = new ArrayList<>();
    for (Domain word : words.wordDomains()) {
      List<Condition> choice = new ArrayList<>(2);
      for (int argument : words.variables()) {
        RecordFactor.SlotSource source = factor.findSlotSource(cell.slots()[argument]);
        if (source == null) {
          return List.of();
        }
        if (!test.excludesDomain(source.path().getTableIndex(), source.column(), word)) {
          choice.add(
              new Condition(feature, source, new Term.Variable(source.column()), word, true));
        }
      }
      choices.add(choice);
    }
    return choices;
  }

  /** Lets the member test the converted value, if all its arguments are cells of one row. */
  private void addConvertedCondition(
      int feature, RecordFeature.Cell cell, Domain domain, List<Condition> conditions) {
    List<RecordFactor.SlotSource> sources = new ArrayList<>();
    for (int slot : cell.slots()) {
      RecordFactor.SlotSource source = features.get(feature).factor().findSlotSource(slot);
      if (source == null
          || (!sources.isEmpty() && source.atomIndex() != sources.getFirst().atomIndex())) {
        return;
      }
      sources.add(source);
    }
    if (!sources.isEmpty() && !domain.containsAll(Domain.VALUES)) {
      conditions.add(
          new Condition(
              feature,
              sources.getFirst(),
              Terms.replaceVariables(
                  cell.conversion().term(),
                  argument -> new Term.Variable(sources.get(argument).column())),
              domain,
              !domain.listRequiredWords().isEmpty()));
    }
  }

  private static boolean isSelective(Domain domain) {
    if (!domain.listRequiredWords().isEmpty() || !domain.listRequiredLikes().isEmpty()) {
      return true;
    }
    for (Interval interval : domain.intervals()) {
      if (interval.isPoint()
          ? interval.low() instanceof Boolean
          : Prefixes.findPrefix(interval) == null) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasCodeList(Term term) {
    if (!(term instanceof Term.Call call)) {
      return false;
    }
    boolean isFound = call.function() instanceof ValueFunction.CodeList;
    for (int index = 0; index < call.getArgumentCount() && !isFound; index++) {
      isFound = hasCodeList(call.getArgument(index));
    }
    return isFound;
  }
}
