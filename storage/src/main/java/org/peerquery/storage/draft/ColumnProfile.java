package org.peerquery.storage.draft;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.DatePeriod;
import org.peerquery.model.ValueType;
import org.peerquery.model.Values;
import org.peerquery.storage.catalog.PublishedColumn;
import org.peerquery.storage.catalog.StoredValues;
import org.peerquery.storage.catalog.TableColumn;

/** What a scan has seen of one column's values. */
final class ColumnProfile {
  private static final int MAX_TEXT_COUNT = 100_000;
  private static final int MAX_EXAMPLE_LENGTH = 40;

  final TableColumn column;
  final boolean local;
  final @Nullable TableColumn parent;

  /** The integer values, and booleans as 0 and 1. */
  final LongSummaryStatistics numbers = new LongSummaryStatistics();

  /** The first distinct values of a text column. */
  final Set<String> texts = new HashSet<>();

  long valueCount;

  /** The values that are invalid for the declared type, and valid as text. */
  long mistypedCount;

  /** The values that no type keeps. */
  long unreadableCount;

  String mistypedExample = "";

  private final PublishedColumn published;
  private final PublishedColumn publishedAsText;

  /** The types other than text that have kept every value so far, narrowest first. */
  private final List<ValueType> fittingTypes =
      new ArrayList<>(List.of(ValueType.INTEGER, ValueType.DECIMAL));

  ColumnProfile(
      TableColumn column, PublishedColumn published, boolean local, @Nullable TableColumn parent) {
    this.column = column;
    this.published = published;
    this.publishedAsText =
        new PublishedColumn(published.stored(), ValueType.TEXT, Set.of(), published.probeMethod());
    this.local = local;
    this.parent = parent;
    if (published.type() == ValueType.DATE) {
      fittingTypes.addFirst(ValueType.PERIOD);
    }
  }

  String getName() {
    return column.column().name();
  }

  /** Returns the declared type, which is text if there is none. */
  ValueType getType() {
    return published.type();
  }

  /** Returns the narrowest type that keeps all values that any type keeps. */
  ValueType findKeepingType() {
    return fittingTypes.isEmpty() || valueCount + mistypedCount == 0
        ? ValueType.TEXT
        : fittingTypes.getFirst();
  }

  /** Returns whether {@link #texts} has every value. */
  boolean hasAllTexts() {
    return texts.size() < MAX_TEXT_COUNT;
  }

  void addValue(Object stored) {
    Object value = published.convertValue(stored);
    if (value == null) {
      addInvalidValue(stored);
      return;
    }
    valueCount++;
    switch (value) {
      case Long number -> numbers.accept(number);
      case Boolean truth -> numbers.accept(truth ? 1 : 0);
      case String text when hasAllTexts() -> texts.add(text);
      default -> {}
    }
    if (!(value instanceof Long)) {
      removeUnfitTypes(stored);
    }
  }

  private void addInvalidValue(Object stored) {
    if (!published.losesValue(stored)) {
      return;
    }
    if (!(publishedAsText.convertValue(stored) instanceof String text)) {
      unreadableCount++;
      return;
    }
    if (mistypedCount++ == 0) {
      mistypedExample = text.substring(0, Math.min(text.length(), MAX_EXAMPLE_LENGTH));
    }
    removeUnfitTypes(stored);
  }

  /** A numeric type fits text only if it keeps the spelling, which it does not for 007. */
  private void removeUnfitTypes(Object stored) {
    fittingTypes.removeIf(
        type ->
            (stored instanceof String text && type != ValueType.PERIOD
                        ? Values.parseCanonical(type, text)
                        : StoredValues.convertValue(stored, type))
                    == null
                || (type == ValueType.PERIOD && !startsWithIsoPeriod(stored)));
  }

  /** A time of day may follow the period. */
  private static boolean startsWithIsoPeriod(Object stored) {
    return StoredValues.convertValue(stored, ValueType.TEXT) instanceof String text
        && DatePeriod.isIsoPeriod(text.split("[ T]", 2)[0]);
  }
}
