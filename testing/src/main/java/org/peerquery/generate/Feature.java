package org.peerquery.generate;

/**
 * A random choice of the generator, with its probability in the extreme profile. Each is drawn
 * independently, so they occur in all combinations.
 */
enum Feature {
  // For each layout.
  OTHER_KEY_STYLE(Group.OTHER, 0.6),
  /** Its rate multiplies the share of the layouts that lack each field. */
  ABSENT_FIELD(Group.OTHER, 1),
  SHELFMARK_KEY(Group.CALIBRATED, 0.15),
  AUTHORITY_KEY(Group.CALIBRATED, 0.3),
  ATTRIBUTE_TABLE(Group.BASIC, 0.18),
  FURTHER_ATTRIBUTE(Group.CALIBRATED, 0.5),
  FIELD_IN_CHILD_TABLE(Group.CALIBRATED, 0.2),
  CHILD_PRIMARY_KEY(Group.OTHER, 0.5),
  NO_RECIPIENT_IDENTIFIER(Group.OTHER, 0.5),
  CODE_TABLE(Group.OTHER, 0.7),
  ROLE_CODE_TABLE(Group.OTHER, 0.6),
  SUPPRESSION_FLAG(Group.OTHER, 0.15),

  // For each MappingSpec.
  FILTER(Group.BASIC, 0.12),
  LOST_FIELD(Group.BASIC, 0.025),
  INNER_JOIN(Group.CALIBRATED, 0.12),
  FALLBACK_RULE(Group.CALIBRATED, 0.25),
  LOST_BIOGRAPHY(Group.OTHER, 0.05),
  LOST_CODE(Group.OTHER, 0.05),
  STORED_ROWS_ONLY(Group.OTHER, 0.01),

  // For each FromClause.Style and MappingStyle.
  COMMA_JOINS(Group.OTHER, 0.15),
  ROLES_IN_WHERE(Group.OTHER, 0.4),
  JOINS_ROLE_TERMS(Group.OTHER, 0.6),
  KEYS_FROM_NAMES(Group.CALIBRATED, 0.3),
  KEYS_FROM_SHELFMARKS(Group.OTHER, 0.7),
  ROLE_ARGUMENTS(Group.OTHER, 0.3),
  CHILD_RULES_JOIN_PARENT(Group.OTHER, 0.5),
  LOOKUP_RULES_JOIN_PARENT(Group.OTHER, 0.5),
  REPEATS_FILTER(Group.OTHER, 0.4),
  JOINS_FOR_KEYS(Group.OTHER, 0.4),
  COMBINES_ROLES(Group.OTHER, 0.3),
  OMITS_NULL_TESTS(Group.OTHER, 0.4),
  JOINS_CODE_TABLES(Group.OTHER, 0.6),
  FORMATS_IDENTIFIERS(Group.OTHER, 0.5),
  USES_UNION(Group.OTHER, 0.2),
  OMITS_OPTIONAL_COLUMNS(Group.OTHER, 0.5);

  /** Decides how a {@link Profile} scales the rate. */
  enum Group {
    /** Has the same rate in all profiles. */
    BASIC,
    /** Multiplies the goals of a search, and so sets a profile's difficulty. */
    CALIBRATED,
    /** Has the same rate in all profiles but the simple one, which lacks it. */
    OTHER
  }

  final Group group;
  final double extremeRate;

  Feature(Group group, double extremeRate) {
    this.group = group;
    this.extremeRate = extremeRate;
  }
}
