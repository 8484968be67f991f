package org.peerquery.bench;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.peerquery.generate.ExpectedAnswer;
import org.peerquery.generate.ExpectedAnswer.Derivation;
import org.peerquery.model.Row;

/**
 * Checks the counts and sources of an answer. A covered peer's letters must be in their groups. An
 * unreached peer's may be, or in the NULL group if only a path without the value has delivered
 * them.
 */
record CountChecker(ReceivedAnswer answer, ExpectedAnswer expected) {
  Optional<Verdict> checkCounts() {
    Map<Row, List<Derivation>> coveredGroups =
        new HashMap<>(expected.groupLetters(answer.covered()::get));
    Map<Row, List<Derivation>> unreachedGroups =
        expected.groupLetters(answer.unreached()::containsKey);
    Set<Row> seenGroups = new HashSet<>();
    for (int index = 0; index < answer.rows().size(); index++) {
      Row row = answer.rows().get(index);
      Row group = row.getPrefix(row.size() - 1);
      List<Derivation> required = coveredGroups.getOrDefault(group, List.of());
      List<Derivation> allowed = new ArrayList<>(required);
      unreachedGroups.forEach(
          (values, letters) -> {
            if (values.equals(group) || group.get(0) == null) {
              allowed.addAll(letters);
            }
          });
      if (!seenGroups.add(group)
          || !(row.get(group.size()) instanceof Long count)
          || count < Math.max(required.size(), group.size())
          || count > allowed.size()) {
        return Optional.of(Verdict.createWrong("wrong count", row + ", not " + required.size()));
      }
      BitSet sources = answer.sources().get(index);
      // A join on an authority number adds the peers that store the sender.
      if (!required.stream().allMatch(letter -> sources.get(letter.letterPeer()))
          || !sources.stream()
              .allMatch(
                  peer -> answer.covered().get(peer) || answer.unreached().containsKey(peer))) {
        return Optional.of(Verdict.createWrong("wrong sources", row + " from " + sources));
      }
    }
    coveredGroups.keySet().removeAll(seenGroups);
    return coveredGroups.keySet().stream()
        .findAny()
        .map(group -> Verdict.createWrong("missing group", group));
  }
}
