package org.peerquery.storage.summary;

import org.peerquery.record.FilterDefinition;

/** One filter of a {@link DataSummary}. Immutable. */
public sealed interface SummaryFilter permits BloomFilter, DatedValues, DateList {
  FilterWords getWords();

  /** Throws {@code MALFORMED_MESSAGE} if no filter of {@code kind} has so many words. */
  static SummaryFilter wrapWords(FilterDefinition.Kind kind, FilterWords words) {
    return switch (kind) {
      case VALUES, WORD_PAIRS -> new BloomFilter(words);
      case DATES -> new DateList(words);
      case DATED_VALUES -> new DatedValues(words);
    };
  }
}
