package org.peerquery.logic;

/** A test of a text, or its negation. */
public sealed interface TextPattern permits LikePattern, PeriodPattern, WordPattern {
  boolean matches(String text);

  boolean negated();

  /** Returns whether all matching texts begin with one literal, in some letter case. */
  default boolean hasPrefix() {
    return this instanceof LikePattern like && !negated() && !like.getPrefix().isEmpty();
  }
}
