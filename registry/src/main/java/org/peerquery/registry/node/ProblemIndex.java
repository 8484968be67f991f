package org.peerquery.registry.node;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.peerquery.proto.RegistryProto;
import org.peerquery.registry.MappingProblem;
import org.peerquery.registry.state.Change;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.registry.state.Revision;
import org.peerquery.sql.MappingParser;
import org.peerquery.wire.Messages;

/** The suspended and broken mappings of one version, by target. Immutable. */
record ProblemIndex(
    long version, Map<String, List<RegistryProto.MappingProblems.Problem>> problemsByTarget) {
  static final ProblemIndex EMPTY = new ProblemIndex(0, Map.of());

  /** {@code keyProblems} are those of an {@link AmbiguousKeyScanner}, for any version. */
  static ProblemIndex ofState(RegistryState state, Map<Change.MappingChange, String> keyProblems) {
    Map<String, List<RegistryProto.MappingProblems.Problem>> problemsByTarget = new HashMap<>();
    for (Revision revision : state.listRevisionsInForce(state.getVersion())) {
      if (revision.change() instanceof Change.MappingChange mapping && mapping.isSuspended()) {
        addProblem(
            problemsByTarget,
            mapping,
            "by '"
                + revision.author()
                + "' in version "
                + revision.version()
                + ": "
                + mapping.suspensionReason());
      } else if (revision.change() instanceof Change.MappingChange mapping) {
        // An upgrade breaks such a mapping without a change, so no revision records the problem.
        String error =
            MappingParser.findCommentError(mapping.name(), Objects.requireNonNull(mapping.sql()));
        if (error == null) {
          error = keyProblems.get(mapping);
        }
        if (error != null && !isRecordedAsBroken(state, mapping.name())) {
          addProblem(problemsByTarget, mapping, error);
        }
      } else if (revision.change() instanceof Change.SuspensionChange broken) {
        Revision saved =
            state.findLastRevision(new Change.Key(Change.Kind.MAPPING, broken.mapping()));
        if (saved != null && saved.change() instanceof Change.MappingChange mapping) {
          addProblem(problemsByTarget, mapping, Objects.requireNonNull(broken.problem()));
        }
      }
    }
    problemsByTarget
        .values()
        .forEach(
            problems ->
                problems.sort(
                    Comparator.comparing(RegistryProto.MappingProblems.Problem::getMapping)));
    return new ProblemIndex(state.getVersion(), problemsByTarget);
  }

  static List<MappingProblem> decodeProblems(RegistryProto.MappingProblems problems) {
    return Messages.convertAll(
        problems.getProblemsList(),
        problem ->
            new MappingProblem(
                problem.getMapping(),
                problem.getIsSuspended()
                    ? MappingProblem.State.SUSPENDED
                    : MappingProblem.State.BROKEN,
                problem.getDetail()));
  }

  private static boolean isRecordedAsBroken(RegistryState state, String mapping) {
    Revision revision = state.findLastRevision(new Change.Key(Change.Kind.SUSPENSION, mapping));
    return revision != null && !revision.change().isDeletion();
  }

  private static void addProblem(
      Map<String, List<RegistryProto.MappingProblems.Problem>> problemsByTarget,
      Change.MappingChange mapping,
      String detail) {
    problemsByTarget
        .computeIfAbsent(mapping.target(), _ -> new ArrayList<>())
        .add(
            RegistryProto.MappingProblems.Problem.newBuilder()
                .setMapping(mapping.name())
                .setIsSuspended(mapping.isSuspended())
                .setDetail(detail)
                .build());
  }

  /**
   * Returns null unless this version is newer than {@code known}, and has other problems for {@code
   * target}, or is the same and has more. A scan for ambiguous keys adds some without a version.
   */
  RegistryProto.@Nullable MappingProblems findChangedProblems(
      String target, RegistryProto.MappingProblems known) {
    var problems = problemsByTarget.getOrDefault(target, List.of());
    return version < known.getVersion()
            || (version == known.getVersion() && problems.size() <= known.getProblemsCount())
            || problems.equals(known.getProblemsList())
        ? null
        : RegistryProto.MappingProblems.newBuilder()
            .setVersion(version)
            .addAllProblems(problems)
            .build();
  }
}
