package org.peerquery.generate;

import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.peerquery.generate.FieldCondition.Operator;

/**
 * What a mapping does to letters, apart from translating the layout. Biographies always pass.
 *
 * @param filter one of {@link #FILTERS}, which a letter must satisfy at the source
 * @param lostField the field that the target does not receive
 */
public record MappingSpec(
    String name,
    int source,
    int target,
    @Nullable FieldCondition filter,
    @Nullable Field lostField) {
  /** Every layout stores these fields in its letter table. */
  static final List<FieldCondition> FILTERS =
      List.of(
          FieldCondition.createCondition(Field.DATE, Operator.AT_LEAST, "1700-01-01"),
          FieldCondition.createCondition(Field.DATE, Operator.AT_LEAST, "1750-01-01"),
          FieldCondition.createCondition(Field.DATE, Operator.BELOW, "1900-01-01"),
          FieldCondition.createCondition(Field.KIND, Operator.IN, "letter", "postcard"),
          FieldCondition.createCondition(Field.KIND, Operator.NOT_EQUAL, "draft"),
          FieldCondition.createCondition(Field.LANGUAGE, Operator.IN, "de", "fr", "la"));

  /**
   * Returns a mapping that filters with probability 0.15, and loses a field with probability 0.1.
   */
  static MappingSpec drawMapping(String name, int source, int target, Random random) {
    return new MappingSpec(
        name,
        source,
        target,
        random.nextDouble() < 0.15 ? SeededHash.chooseElement(random, FILTERS) : null,
        random.nextDouble() < 0.10
            ? SeededHash.chooseElement(random, Field.OPTIONAL_FIELDS)
            : null);
  }
}
