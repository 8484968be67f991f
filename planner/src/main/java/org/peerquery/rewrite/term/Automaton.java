package org.peerquery.rewrite.term;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * A minimal deterministic automaton over the symbols from 0, which starts in state 0. Immutable.
 *
 * <p>A subset construction can take exponential time, and the small automata libraries cannot
 * interrupt one. Here each operation throws {@link SizeException} instead.
 */
final class Automaton {
  private static final int MAX_STATE_COUNT = 512;

  static final class SizeException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    SizeException() {
      super(null, null, false, false);
    }
  }

  interface Transitions<S> {
    S findNextState(S state, int symbol);
  }

  private record Pair(int left, int right) {}

  private record Concatenation(int left, BitSet right) {}

  /** The next state, by state and symbol. */
  private final List<int[]> nextStates;

  private final BitSet acceptingStates;

  private Automaton(List<int[]> nextStates, BitSet acceptingStates) {
    this.nextStates = nextStates;
    this.acceptingStates = acceptingStates;
  }

  /** Builds the automaton of the states that {@code start} reaches. */
  static <S> Automaton exploreStates(
      int symbolCount, S start, Transitions<S> transitions, Predicate<S> isAccepting) {
    List<S> states = new ArrayList<>(List.of(start));
    Map<S, Integer> indexes = new HashMap<>(Map.of(start, 0));
    List<int[]> nextStates = new ArrayList<>();
    BitSet accepting = new BitSet();
    for (int index = 0; index < states.size(); index++) {
      if (states.size() > MAX_STATE_COUNT) {
        throw new SizeException();
      }
      int[] row = new int[symbolCount];
      for (int symbol = 0; symbol < symbolCount; symbol++) {
        S next = transitions.findNextState(states.get(index), symbol);
        row[symbol] = indexes.computeIfAbsent(next, _ -> states.size());
        if (row[symbol] == states.size()) {
          states.add(next);
        }
      }
      nextStates.add(row);
      accepting.set(index, isAccepting.test(states.get(index)));
    }
    return new Automaton(nextStates, accepting).mergeEquivalentStates();
  }

  boolean isEmpty() {
    return acceptingStates.isEmpty();
  }

  Automaton intersectWith(Automaton other) {
    return exploreStates(
        countSymbols(),
        new Pair(0, 0),
        (pair, symbol) -> advancePair(pair, other, symbol),
        pair -> acceptingStates.get(pair.left()) && other.acceptingStates.get(pair.right()));
  }

  Automaton concatenateWith(Automaton other) {
    return exploreStates(
        countSymbols(),
        enterState(0, new BitSet()),
        (state, symbol) ->
            enterState(
                nextStates.get(state.left())[symbol], other.advanceStates(state.right(), symbol)),
        state -> state.right().intersects(other.acceptingStates));
  }

  /** Accepts what this accepts between a word of {@code prefixes} and one of {@code suffixes}. */
  Automaton removeAffixes(Automaton prefixes, Automaton suffixes) {
    BitSet endStates = new BitSet();
    for (int state = 0; state < nextStates.size(); state++) {
      endStates.set(state, findStatesAfter(state, suffixes).intersects(acceptingStates));
    }
    return exploreStates(
        countSymbols(), findStatesAfter(0, prefixes), this::advanceStates, endStates::intersects);
  }

  private int countSymbols() {
    return nextStates.getFirst().length;
  }

  private Concatenation enterState(int left, BitSet right) {
    if (acceptingStates.get(left)) {
      right.set(0);
    }
    return new Concatenation(left, right);
  }

  private Pair advancePair(Pair pair, Automaton other, int symbol) {
    return new Pair(
        nextStates.get(pair.left())[symbol], other.nextStates.get(pair.right())[symbol]);
  }

  private BitSet advanceStates(BitSet states, int symbol) {
    BitSet next = new BitSet();
    states.stream().forEach(state -> next.set(nextStates.get(state)[symbol]));
    return next;
  }

  /** Returns the states to which a word of {@code words} leads from {@code start}. */
  private BitSet findStatesAfter(int start, Automaton words) {
    BitSet states = new BitSet();
    BitSet visitedPairs = new BitSet();
    for (List<Pair> pending = new ArrayList<>(List.of(new Pair(start, 0))); !pending.isEmpty(); ) {
      Pair pair = pending.removeLast();
      int pairIndex = pair.left() * words.nextStates.size() + pair.right();
      if (!visitedPairs.get(pairIndex)) {
        visitedPairs.set(pairIndex);
        if (words.acceptingStates.get(pair.right())) {
          states.set(pair.left());
        }
        for (int symbol = 0; symbol < countSymbols(); symbol++) {
          pending.add(advancePair(pair, words, symbol));
        }
      }
    }
    return states;
  }

  /** Refines classes of states by the classes of their next states (Moore, 1956). */
  private Automaton mergeEquivalentStates() {
    int[] classes = new int[nextStates.size()];
    for (int classCount = 0; ; ) {
      Map<List<Integer>, Integer> classesBySignature = new HashMap<>();
      int[] refined = new int[classes.length];
      List<int[]> mergedRows = new ArrayList<>();
      BitSet mergedAccepting = new BitSet();
      for (int state = 0; state < classes.length; state++) {
        List<Integer> signature = new ArrayList<>(List.of(acceptingStates.get(state) ? 1 : 0));
        int[] row = new int[countSymbols()];
        for (int symbol = 0; symbol < row.length; symbol++) {
          row[symbol] = classes[nextStates.get(state)[symbol]];
          signature.add(row[symbol]);
        }
        refined[state] = classesBySignature.computeIfAbsent(signature, _ -> mergedRows.size());
        if (refined[state] == mergedRows.size()) {
          mergedAccepting.set(mergedRows.size(), acceptingStates.get(state));
          mergedRows.add(row);
        }
      }
      // Classes are numbered by their first state, so equal partitions have equal numbers.
      if (mergedRows.size() == classCount) {
        return new Automaton(mergedRows, mergedAccepting);
      }
      classCount = mergedRows.size();
      classes = refined;
    }
  }
}
