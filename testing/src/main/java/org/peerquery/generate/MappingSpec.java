package org.peerquery.generate;

import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.peerquery.generate.FieldCondition.Operator;

/**
 * What a mapping does to letters, apart from translating the layout. Sets of fields are bit sets.
 *
 * @param styleSeed decides how the SQL is written, which changes no answer
 * @param filter one of {@link #FILTERS}, which a letter must satisfy at the source
 * @param carriedFields the fields that the target receives. If they include an institution that the
 *     source lacks, {@code ONLY} rules name the source as the holder.
 * @param requiredFields a letter that lacks one of them does not pass
 * @param fallbackFields a letter that lacks one of them loses them all, because only the fallback
 *     rule applies to it
 * @param losesDraftCode whether the code list omits the last kind
 * @param storedRowsOnly whether every rule says {@code ONLY}
 */
public record MappingSpec(
    String name,
    int source,
    int target,
    long styleSeed,
    @Nullable FieldCondition filter,
    int carriedFields,
    int requiredFields,
    int fallbackFields,
    boolean losesDraftCode,
    boolean storedRowsOnly) {
  static final FieldCondition NO_DRAFTS =
      FieldCondition.createCondition(Field.KIND, Operator.NOT_EQUAL, "draft");
  static final List<FieldCondition> FILTERS =
      List.of(
          FieldCondition.createCondition(Field.DATE, Operator.AT_LEAST, "1700-01-01"),
          FieldCondition.createCondition(Field.DATE, Operator.AT_LEAST, "1750-01-01"),
          FieldCondition.createCondition(Field.DATE, Operator.BELOW, "1900-01-01"),
          FieldCondition.createCondition(Field.DATE, Operator.OUTSIDE, "1806-01-01", "1813-12-31"),
          FieldCondition.createCondition(Field.KIND, Operator.IN, "letter", "postcard"),
          NO_DRAFTS,
          FieldCondition.createCondition(Field.LANGUAGE, Operator.IN, "de", "fr", "la"));

  /** Draws the losses of the mapping from {@code source} to {@code target}. */
  static MappingSpec drawMapping(GeneratedNetwork network, int source, int target, Random random) {
    PeerSchema from = network.getSchema(source);
    PeerSchema to = network.getSchema(target);
    Profile profile = network.getSpec().profile();
    FieldCondition filter = SeededHash.chooseElement(random, FILTERS);
    boolean filters = profile.drawFeature(random, Feature.FILTER) && from.hasField(filter.field());
    int required = to.isKeyedByShelfmark() ? Field.SHELFMARK.getBit() : 0;
    Field joinedField =
        SeededHash.chooseElement(
            random, List.of(Field.SHELFMARK, Field.SHELFMARK, Field.RECIPIENT, Field.DATE));
    if (profile.drawFeature(random, Feature.INNER_JOIN) && from.hasField(joinedField)) {
      required |= joinedField.getBit();
    }
    // A rule that writes only the shelfmark is no parent rule, so duplicates would be merged.
    int kept =
        required | Field.SENDER.getBit() | (to.isKeyedByShelfmark() ? Field.TITLE.getBit() : 0);
    int carried = (from.fieldMask() | Field.INSTITUTION.getBit()) & to.fieldMask();
    for (Field field : Field.LETTER_FIELDS) {
      if (profile.drawFeature(random, Feature.LOST_FIELD) && !field.isIn(kept)) {
        carried &= ~field.getGroupMask();
      }
    }
    if (profile.drawFeature(random, Feature.LOST_BIOGRAPHY)) {
      carried &= ~Field.createMask(Field.BIOGRAPHICAL_FIELDS);
    }
    int fallback = 0;
    if (profile.drawFeature(random, Feature.FALLBACK_RULE)) {
      for (Field field : List.of(Field.RECIPIENT, Field.PLACE, Field.INSTITUTION, Field.DATE)) {
        if (field.isIn(carried & from.fieldMask() & ~required)
            && !from.getStorage(field).isInline()
            && to.getStorage(field).child() == null) {
          fallback |= field.getBit();
        }
      }
    }
    return new MappingSpec(
        from.peer() + "_to_" + to.peer(),
        source,
        target,
        SeededHash.computeHash(network.getSpec().seed() + source, target),
        filters ? filter : null,
        carried,
        required,
        fallback,
        profile.drawFeature(random, Feature.LOST_CODE) && Field.KIND.isIn(carried),
        profile.drawFeature(random, Feature.STORED_ROWS_ONLY));
  }

  /** Returns the fields that the fallback rule omits, with their identifiers. */
  int getFallbackLoss() {
    return fallbackFields
        | (Field.RECIPIENT.isIn(fallbackFields) ? Field.RECIPIENT.getGroupMask() : 0);
  }
}
