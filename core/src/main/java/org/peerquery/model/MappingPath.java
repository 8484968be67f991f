package org.peerquery.model;

import java.util.ArrayList;
import java.util.List;

/** A sequence of mappings from the asking peer outward, linked so that paths share prefixes. */
public sealed interface MappingPath {
  /** The path of no mappings. */
  enum Empty implements MappingPath {
    INSTANCE
  }

  /** The path {@code prefix}, continued against {@code mapping} to its source {@code peer}. */
  record Step(MappingPath prefix, String mapping, String peer) implements MappingPath {}

  default List<Step> listSteps() {
    List<Step> steps = new ArrayList<>();
    for (MappingPath path = this; path instanceof Step step; path = step.prefix()) {
      steps.add(step);
    }
    return steps.reversed();
  }
}
