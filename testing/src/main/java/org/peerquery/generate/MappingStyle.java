package org.peerquery.generate;

import java.util.Random;

/**
 * The habits of a mapping's author. They decide how one meaning is written, and change no answer.
 *
 * @param keysFromNames whether lookup rows have keys such as {@code MAKE_KEY('person', l.sender)}
 * @param keysFromShelfmarks whether letters have keys from their shelfmarks, where all have one
 * @param roleArguments whether keys read {@code MAKE_KEY('party', l.id, 'sender')} instead of
 *     {@code MAKE_KEY('sender_of', l.id)}
 * @param childRulesJoinParent whether rules for child tables start at the letter
 * @param lookupRulesJoinParent whether there is a rule for each role, which starts at the letter,
 *     instead of one that copies the source's lookup table
 * @param repeatsFilter whether every rule that starts at the letter has the filter
 * @param joinsForKeys whether a key is made from the referenced row instead of the foreign key
 * @param combinesRoles whether one rule links senders and recipients, with {@code CASE}
 * @param testsForNull whether rules for other tables than the letter's skip unknown values
 * @param joinsCodeTables whether codes are translated from their terms
 * @param concatenates whether identifiers get their prefix by {@code ||}
 * @param usesUnion whether rules with the same target columns are one statement
 * @param omitsOptionalColumns whether rules omit an unreferenced key and a column with a default
 */
record MappingStyle(
    FromClause.Style fromStyle,
    boolean keysFromNames,
    boolean keysFromShelfmarks,
    boolean roleArguments,
    boolean childRulesJoinParent,
    boolean lookupRulesJoinParent,
    boolean repeatsFilter,
    boolean joinsForKeys,
    boolean combinesRoles,
    boolean testsForNull,
    boolean joinsCodeTables,
    boolean concatenates,
    boolean usesUnion,
    boolean omitsOptionalColumns) {
  static MappingStyle drawStyle(long seed, Profile profile) {
    Random random = new Random(seed);
    return new MappingStyle(
        FromClause.Style.drawStyle(random, profile),
        profile.drawFeature(random, Feature.KEYS_FROM_NAMES),
        profile.drawFeature(random, Feature.KEYS_FROM_SHELFMARKS),
        profile.drawFeature(random, Feature.ROLE_ARGUMENTS),
        profile.drawFeature(random, Feature.CHILD_RULES_JOIN_PARENT),
        profile.drawFeature(random, Feature.LOOKUP_RULES_JOIN_PARENT),
        profile.drawFeature(random, Feature.REPEATS_FILTER),
        profile.drawFeature(random, Feature.JOINS_FOR_KEYS),
        profile.drawFeature(random, Feature.COMBINES_ROLES),
        !profile.drawFeature(random, Feature.OMITS_NULL_TESTS),
        profile.drawFeature(random, Feature.JOINS_CODE_TABLES),
        !profile.drawFeature(random, Feature.FORMATS_IDENTIFIERS),
        profile.drawFeature(random, Feature.USES_UNION),
        profile.drawFeature(random, Feature.OMITS_OPTIONAL_COLUMNS));
  }
}
