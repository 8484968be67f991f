package org.peerquery.record;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.peerquery.logic.Domain;
import org.peerquery.logic.OutputSources;
import org.peerquery.logic.Preimages;
import org.peerquery.logic.Term;
import org.peerquery.logic.WordDisjunction;
import org.peerquery.logic.WordPattern;

/** Names the stored columns that a fetch tests, and those that give one of its result columns. */
public final class FetchAnalysis {
  /** A condition that each record of a fetch satisfies. */
  public sealed interface Requirement {}

  /** Each record has a value of {@code domain} in one of {@code choices}. */
  public record DomainRequirement(List<RecordColumns> choices, Domain domain)
      implements Requirement {}

  /** Each record has a row in which {@code columns} have {@code values}. */
  public record TupleRequirement(RecordColumns columns, List<Object> values)
      implements Requirement {}

  /** Each record has a row whose {@code columns} together have all {@code words}. */
  public record WordRequirement(RecordColumns columns, List<WordPattern.Word> words)
      implements Requirement {}

  /** Variable i of {@code conversion} is the column at index i of {@code columns}. */
  public record CellOrigin(RecordColumns columns, Term conversion) {}

  private FetchAnalysis() {}

  /** {@code inverter} only memoizes the preimages of values. */
  public static List<Requirement> listRequirements(
      RecordFetch fetch, OutputSources.SourceTest inverter) {
    List<Requirement> requirements = new ArrayList<>(2);
    Iterator<Domain> domains = fetch.getLocator().domains().iterator();
    for (Locator.Branch branch : fetch.getLocator().structure().branches()) {
      JoinPath path = branch.path();
      int startIndex = requirements.size();
      SortedMap<Integer, Domain> singleValues = new TreeMap<>();
      for (Term term : branch.terms()) {
        Domain domain = domains.next();
        if (term instanceof Term.Variable(int column)) {
          if (!isSingleValue(domain) || singleValues.putIfAbsent(column, domain) != null) {
            requirements.add(requireDomain(path, List.of(column), domain));
          }
        } else {
          int columnCount = path.getSchema().getColumnCount(path.getTableIndex());
          addPreimages(path, inverter.findPreimages(term, columnCount, domain), requirements);
        }
      }
      addWords(path, requirements, startIndex);
      addSingleValues(path, singleValues, requirements);
    }
    return requirements;
  }

  /**
   * Lists where the values of a result {@code column} can come from in the goals of {@code fetch}.
   * The list is empty if they are all NULL, and null if a value can be of no single stored row.
   */
  public static @Nullable List<CellOrigin> listOrigins(
      RecordPlan plan, RecordFetch fetch, int column) {
    List<CellOrigin> origins = new ArrayList<>(1);
    BitSet features = fetch.getFeatures();
    for (int index = features.nextSetBit(0); index >= 0; index = features.nextSetBit(index + 1)) {
      RecordFeature feature = plan.getFeature(index);
      int cellIndex = feature.findCellIndex(column);
      if (cellIndex >= 0
          && !addOrigins(feature.factor(), feature.cells().get(cellIndex), origins)) {
        return null;
      }
    }
    return origins;
  }

  private static boolean addOrigins(
      RecordFactor factor, RecordFeature.Cell cell, List<CellOrigin> origins) {
    int[] slots = cell.slots();
    List<RecordFactor.SlotSource> firstSources =
        slots.length == 0 ? null : factor.listSlotSources(slots[0]);
    if (firstSources == null) {
      return false;
    }
    for (int index = 0; index < firstSources.size(); index++) {
      RecordFactor.SlotSource first = firstSources.get(index);
      List<Integer> columns = new ArrayList<>(slots.length);
      for (int slot : slots) {
        List<RecordFactor.SlotSource> sources = factor.listSlotSources(slot);
        if (sources == null
            || sources.size() != firstSources.size()
            || sources.get(index).atomIndex() != first.atomIndex()) {
          return false;
        }
        columns.add(sources.get(index).column());
      }
      var origin = new CellOrigin(first.path().internColumns(columns), cell.conversion().term());
      if (!origins.contains(origin)) {
        origins.add(origin);
      }
    }
    return true;
  }

  private static void addPreimages(
      JoinPath path, Preimages preimages, List<Requirement> requirements) {
    for (int column = 0; column < preimages.byVariable().length; column++) {
      Domain preimage = preimages.byVariable()[column];
      if (preimage != null) {
        requirements.add(requireDomain(path, List.of(column), preimage));
      }
    }
    WordDisjunction words = preimages.words();
    for (Domain word : words == null ? List.<Domain>of() : words.wordDomains()) {
      requirements.add(requireDomain(path, Objects.requireNonNull(words).variables(), word));
    }
  }

  /**
   * Combines the whole words of the requirements from {@code startIndex}, which are for one row.
   */
  private static void addWords(JoinPath path, List<Requirement> requirements, int startIndex) {
    SortedSet<Integer> columns = new TreeSet<>();
    List<WordPattern.Word> words = new ArrayList<>(0);
    for (Requirement requirement : requirements.subList(startIndex, requirements.size())) {
      if (requirement instanceof DomainRequirement(List<RecordColumns> choices, Domain domain)) {
        for (WordPattern.Word word : domain.listRequiredWords()) {
          if (!word.isPrefix() && word.maxEditCount() == 0) {
            words.add(word);
            choices.forEach(choice -> columns.addAll(choice.getColumns()));
          }
        }
      }
    }
    if (words.size() > 1) {
      requirements.add(new WordRequirement(path.internColumns(List.copyOf(columns)), words));
    }
  }

  private static void addSingleValues(
      JoinPath path, SortedMap<Integer, Domain> singleValues, List<Requirement> requirements) {
    List<Integer> columns = List.copyOf(singleValues.keySet());
    if (columns.size() == 1) {
      requirements.add(requireDomain(path, columns, singleValues.firstEntry().getValue()));
    } else if (columns.size() > 1) {
      List<Object> values = new ArrayList<>(columns.size());
      for (Domain domain : singleValues.values()) {
        values.add(Objects.requireNonNull(domain.intervals().getFirst().low()));
      }
      requirements.add(new TupleRequirement(path.internColumns(columns), values));
    }
  }

  private static Requirement requireDomain(JoinPath path, List<Integer> choices, Domain domain) {
    List<RecordColumns> columns = new ArrayList<>(choices.size());
    choices.forEach(column -> columns.add(path.internColumns(List.of(column))));
    return new DomainRequirement(columns, domain);
  }

  private static boolean isSingleValue(Domain domain) {
    return !domain.allowsKeys()
        && domain.intervals().size() == 1
        && domain.intervals().getFirst().isPoint();
  }
}
