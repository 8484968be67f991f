package org.peerquery.lint;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.peerquery.lint.sample.Conflict;
import org.peerquery.lint.sample.RowSource;
import org.peerquery.lint.sample.SampleCheck;
import org.peerquery.model.Deadline;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;

/** Words the conflicts of a {@link SampleCheck} as findings. */
final class SampleFindings {
  private static final Set<String> ACCEPTABLE_KINDS =
      Set.of("merged_records", "mismatched_key", "undeclared_key", "blocked_relay", "split_record");
  private static final int MAX_NAMED_PEER_COUNT = 8;

  private SampleFindings() {}

  static boolean refusesChange(Conflict conflict) {
    return conflict.kind() != Conflict.Kind.RESPELLED_TEXT
        && conflict.kind() != Conflict.Kind.UNDECLARED_KEY
        && conflict.kind() != Conflict.Kind.SPLIT_RECORD;
  }

  static Finding createFinding(String mapping, Conflict conflict) {
    Finding.Kind kind =
        switch (conflict.kind()) {
          case ROUND_TRIP, RESPELLED_TEXT -> Finding.Kind.ROUND_TRIP;
          case MERGED_RECORDS -> Finding.Kind.MERGED_RECORDS;
          case MISMATCHED_KEY -> Finding.Kind.MISMATCHED_KEY;
          case AMBIGUOUS_KEY -> Finding.Kind.AMBIGUOUS_KEY;
          case UNDECLARED_KEY -> Finding.Kind.UNDECLARED_KEY;
          case SPLIT_RECORD -> Finding.Kind.SPLIT_RECORD;
        };
    return new Finding(
        kind,
        mapping,
        "mapping '" + mapping + "': " + kind.getWireName() + ": " + conflict.description(),
        conflict.suspects());
  }

  /**
   * Reports each {@code -- accept:} of {@code mapping} that can take effect, or each that cannot.
   */
  static List<Finding> listAcceptances(Mapping mapping, boolean areEffective) {
    return mapping.acceptedKinds().stream()
        .filter(kind -> ACCEPTABLE_KINDS.contains(kind) == areEffective)
        .sorted()
        .map(
            kind ->
                new Finding(
                    Finding.Kind.ACCEPTED,
                    mapping.name(),
                    "mapping '"
                        + mapping.name()
                        + "' says -- accept: "
                        + kind
                        + (areEffective
                            ? ", which turns that check off"
                            : ", which has no effect; only merged_records, mismatched_key, undeclared_key, blocked_relay and split_record can be accepted")))
        .toList();
  }

  /** Says what {@code check} could not check, if anything. */
  static List<String> describeGaps(SampleCheck check, Deadline deadline) {
    List<String> gaps = new ArrayList<>();
    List<String> peers = check.listUnreadPeers();
    if (!peers.isEmpty()) {
      gaps.add(
          "not checked with the records of "
              + peers.stream().limit(MAX_NAMED_PEER_COUNT).collect(Collectors.joining(", "))
              + (peers.size() > MAX_NAMED_PEER_COUNT
                  ? " and " + (peers.size() - MAX_NAMED_PEER_COUNT) + " more"
                  : "")
              + ", which gave no sample; run 'network check' once they are up");
    }
    if (check.hasUndecidedConflict()) {
      gaps.add(
          "not checked whether a record that returns contradicted did so before this change; run 'network check'");
    }
    if (deadline.isExpired()) {
      gaps.add("not checked with all sample records, because the check reached its timeout");
    }
    return gaps;
  }

  /** Checks each mapping of {@code graph} until {@code deadline}, and reports a conflict once. */
  static List<Finding> checkNetwork(MappingGraph graph, RowSource rows, Deadline deadline) {
    SampleCheck check = new SampleCheck(graph, null, rows, deadline);
    Map<List<Object>, Finding> findings = new LinkedHashMap<>();
    int checkedCount = 0;
    for (Mapping mapping : graph.mappings().values()) {
      if (deadline.isExpired()) {
        break;
      }
      checkedCount++;
      for (Conflict conflict : check.findConflicts(mapping)) {
        String suspect = conflict.suspects().getFirst();
        boolean isAboutPath =
            conflict.kind() == Conflict.Kind.ROUND_TRIP
                || conflict.kind() == Conflict.Kind.MERGED_RECORDS;
        findings.putIfAbsent(
            List.of(conflict.kind(), suspect, isAboutPath ? "" : conflict.description()),
            createFinding(suspect, conflict));
      }
    }
    List<Finding> all = new ArrayList<>(findings.values());
    for (String gap : describeGaps(check, deadline)) {
      all.add(
          new Finding(
              Finding.Kind.NOT_CHECKED,
              "",
              gap
                  + " ("
                  + checkedCount
                  + " of "
                  + graph.mappings().size()
                  + " mappings were sampled)"));
    }
    return all;
  }
}
