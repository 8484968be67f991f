package org.peerquery.registry.voter;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.BrokenMapping;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.GraphValidator;
import org.peerquery.model.Layout;
import org.peerquery.model.Manifest;
import org.peerquery.model.Mapping;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.NameCheck;
import org.peerquery.model.PeerQueryException;
import org.peerquery.model.RetainedNames;
import org.peerquery.registry.protocol.ChangeCommand;
import org.peerquery.registry.state.Change;
import org.peerquery.registry.state.DeferredMappings;
import org.peerquery.registry.state.GraphCompiler;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.registry.state.Revision;
import org.peerquery.sql.Disjuncts;
import org.peerquery.transport.Releases;

/**
 * Checks changes of mappings and layouts against the graph that they would produce. Not
 * thread-safe.
 */
final class MappingValidator {
  private static final int MAX_REASON_LENGTH = 1_000;
  private static final int MAX_ADVISORY_LENGTH = 2_000;
  private static final int MAX_ALTERNATIVES_PER_TARGET = 131_072;

  private final GraphValidator graphValidator;
  private CompletableFuture<GraphCompiler> compiler =
      CompletableFuture.completedFuture(new GraphCompiler());

  MappingValidator(GraphValidator graphValidator) {
    this.graphValidator = graphValidator;
  }

  /**
   * Compiles the graph on another thread, ahead of the next edit. That takes many seconds on one
   * core, and only the changes that need the graph wait for it.
   */
  void startWarmUp(RegistryState state) {
    compiler =
        compiler
            .thenApplyAsync(
                cold -> {
                  cold.compileGraph(state, state.getVersion());
                  return cold;
                },
                task -> Thread.ofPlatform().daemon().name("registry-warm-up").start(task))
            // The next edit repeats the compilation, and reports its failure.
            .exceptionally(_ -> new GraphCompiler());
  }

  boolean isWarmingUp() {
    return !compiler.isDone();
  }

  Proposal validatePut(RegistryState state, String author, ChangeCommand.PutMappings put) {
    List<Change> changes = new ArrayList<>();
    for (Change.MappingChange change : parseChanges(state, put.sqlByName(), put.ifMatch())) {
      checkTarget(state, author, change);
      Revision last = findLastRevision(state, change.name());
      if (last != null
          && last.change() instanceof Change.MappingChange saved
          && !saved.isDeletion()
          && !saved.target().equals(change.target())) {
        throw new PeerQueryException(
            ErrorCode.NAME_TAKEN,
            "mapping name '"
                + change.name()
                + "' belongs to peer '"
                + saved.target()
                + "'; choose another name");
      }
      checkPrecondition(state, last, change);
      if (last == null
          || !(last.change() instanceof Change.MappingChange current)
          || current.isSuspended()
          || !Objects.equals(current.sql(), change.sql())) {
        changes.add(change);
      }
      changes.addAll(deleteSuspension(state, change.name()));
    }
    for (String name : put.deletedNames()) {
      changes.addAll(
          validateDelete(state, author, new ChangeCommand.DeleteMapping(name, put.ifMatch()))
              .changes());
    }
    MappingGraph graph = compileWithChanges(state, changes);
    MappingGraph previous = awaitCompiler().compileGraph(state, state.getVersion());
    checkAlternatives(graph, previous, author);
    for (String name : put.sqlByName().keySet()) {
      // A repeated text adds no revision, so its ambiguous key still breaks it.
      if (!graph.mappings().containsKey(name)) {
        throw new PeerQueryException(
            ErrorCode.INVALID_MAPPING,
            Objects.requireNonNull(graph.brokenMappings().get(name)).problem());
      }
    }
    if (!put.reportsWarnings() && isFirstLoad(state, author, changes)) {
      graphValidator.checkMappings(graph, put.sqlByName().keySet());
      checkKeys(graph, changes);
      return Proposal.createWithoutWarnings(changes);
    }
    List<String> warnings = graphValidator.checkEdit(graph, put.sqlByName().keySet(), previous);
    // The checks accept the rules of the previous version, but a new revision would count as
    // broken.
    checkKeys(graph, changes);
    checkRetainedLinks(state, changes, graph, previous);
    return new Proposal(changes, warnings);
  }

  /** Refuses each mapping of {@code changes} that would count as broken for an ambiguous key. */
  private static void checkKeys(MappingGraph graph, List<Change> changes) {
    for (Change change : changes) {
      String problem =
          change instanceof Change.MappingChange mapping
              ? GraphCompiler.findKeyProblem(graph.mappings().get(mapping.name()), graph::getLayout)
              : null;
      if (problem != null) {
        throw new PeerQueryException(ErrorCode.INVALID_MAPPING, problem);
      }
    }
  }

  /** Repeats the checks of an edit with the rules that relay rows through retained layouts. */
  private void checkRetainedLinks(
      RegistryState state, List<Change> changes, MappingGraph graph, MappingGraph previous) {
    GraphCompiler warm = awaitCompiler();
    MappingGraph linked = warm.addRetainedLinks(state.appendVersion("", 0, 0, changes), graph);
    MappingGraph previousLinked = warm.addRetainedLinks(state, previous);
    if (linked.departedPeers().equals(graph.departedPeers())) {
      return;
    }
    // A new cycle can also consist of a saved mapping and the copies of others.
    Set<String> editedNames =
        changes.stream().map(change -> change.getKey().name()).collect(Collectors.toSet());
    List<String> names =
        linked.mappings().values().stream()
            .filter(each -> editedNames.contains(RetainedNames.removeSuffixes(each.name())))
            .filter(each -> !isRetainedAgain(each, previousLinked))
            .map(Mapping::name)
            .toList();
    try {
      graphValidator.checkEdit(linked, names, previousLinked);
    } catch (PeerQueryException e) {
      throw new PeerQueryException(
          e.getCode(),
          RetainedNames.removeSuffixes(String.valueOf(e.getMessage()))
              + "\nThis includes the last intact rules of broken mappings, which still relay rows; repair or suspend those first",
          e);
    }
  }

  /** A repair leaves the earlier rules in force at a retained layout, under another name. */
  private static boolean isRetainedAgain(Mapping mapping, MappingGraph previous) {
    String savedName = RetainedNames.removeSuffixes(mapping.name());
    return RetainedNames.isRetained(mapping.name())
        && previous.mappings().values().stream()
            .anyMatch(
                each ->
                    RetainedNames.removeSuffixes(each.name()).equals(savedName)
                        && RetainedNames.isRetained(each.name())
                        && each.rules().equals(mapping.rules()));
  }

  /** Each coordinator keeps about 1.5 KB for each alternative, far more than its text takes. */
  private static void checkAlternatives(MappingGraph graph, MappingGraph previous, String target) {
    long count = countAlternatives(graph, target);
    if (count > MAX_ALTERNATIVES_PER_TARGET && count > countAlternatives(previous, target)) {
      throw new PeerQueryException(
          ErrorCode.TOO_LARGE,
          "the OR conditions of all mappings into peer '"
              + target
              + "' multiply to "
              + count
              + " alternatives, and the limit is "
              + MAX_ALTERNATIVES_PER_TARGET
              + "; use IN, or filter in a view in peer.yaml");
    }
  }

  private static long countAlternatives(MappingGraph graph, String target) {
    return graph.mappings().values().stream()
        .filter(mapping -> mapping.target().equals(target))
        .mapToLong(Disjuncts::countAlternatives)
        .sum();
  }

  /**
   * Returns whether {@code changes} give {@code author} its first mappings, as the network was
   * created with them, or repeat that.
   */
  private static boolean isFirstLoad(RegistryState state, String author, List<Change> changes) {
    return changes.isEmpty()
        || (changes.stream()
                .allMatch(
                    change ->
                        state.findLastRevision(change.getKey()) == null
                            && change instanceof Change.MappingChange mapping
                            && mapping.sql() != null
                            && DeferredMappings.isDeferred(
                                state, author, mapping.name(), mapping.sql()))
            && state.listRevisionsInForce(state.getVersion()).stream()
                .noneMatch(
                    revision ->
                        revision.change() instanceof Change.MappingChange saved
                            && saved.target().equals(author)));
  }

  /** Validates the mappings of a new network, whatever their targets. */
  List<Change> validateBootstrap(RegistryState state, Map<String, String> sqlByName) {
    List<Change> changes = List.copyOf(parseChanges(state, sqlByName, OptionalLong.empty()));
    MappingGraph graph = compileWithChanges(state, changes);
    graphValidator.checkMappings(graph, sqlByName.keySet());
    checkKeys(graph, changes);
    return changes;
  }

  Proposal validateDelete(RegistryState state, String author, ChangeCommand.DeleteMapping delete) {
    Revision last = findLastRevision(state, delete.name());
    if (last == null) {
      checkHistoryRetained(state, delete.name(), delete.ifMatch());
      return Proposal.NO_CHANGE;
    }
    Change.MappingChange deletion =
        ((Change.MappingChange) last.change()).createDeletion(delete.ifMatch());
    if (!last.change().isDeletion()) {
      checkTarget(state, author, deletion);
    }
    checkPrecondition(state, last, deletion);
    if (last.change().isDeletion()) {
      return Proposal.NO_CHANGE;
    }
    List<Change> changes = new ArrayList<>(deleteSuspension(state, delete.name()));
    changes.add(deletion);
    return Proposal.createWithoutWarnings(changes);
  }

  static Proposal validateSuspension(
      RegistryState state, String author, ChangeCommand.SuspendMapping suspend) {
    if (suspend.reason().isBlank() || suspend.reason().length() > MAX_REASON_LENGTH) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          "the reason must be a text of 1 to "
              + MAX_REASON_LENGTH
              + " characters that is not blank");
    }
    Revision last = findLastRevision(state, suspend.name());
    if (last == null
        || !(last.change() instanceof Change.MappingChange saved)
        || saved.isDeletion()) {
      throw new PeerQueryException(
          ErrorCode.NOT_FOUND, "mapping '" + suspend.name() + "' does not exist");
    }
    if (!author.equals(saved.source())
        && !author.equals(saved.target())
        && !state.getDirectory().hasVoter(author)) {
      throw new PeerQueryException(
          ErrorCode.FORBIDDEN,
          "peer '%s' cannot suspend mapping '%s'; send the request to its source '%s', its target '%s' or a voter"
              .formatted(author, saved.name(), saved.source(), saved.target()));
    }
    if (saved.isSuspended()) {
      return Proposal.NO_CHANGE;
    }
    List<Change> changes = new ArrayList<>(deleteSuspension(state, saved.name()));
    changes.add(
        new Change.MappingChange(
            saved.name(),
            saved.source(),
            saved.target(),
            saved.sql(),
            OptionalLong.empty(),
            suspend.reason()));
    return Proposal.createWithoutWarnings(changes);
  }

  /** Returns the change that ends the suspension of {@code mapping}, if it has one. */
  static List<Change> deleteSuspension(RegistryState state, String mapping) {
    Revision last = state.findLastRevision(new Change.Key(Change.Kind.SUSPENSION, mapping));
    return last == null || last.change().isDeletion()
        ? List.of()
        : List.of(new Change.SuspensionChange(mapping, null));
  }

  /**
   * Accepts every layout but one with refused {@code defaults}, since the member's database has
   * already changed. It suspends those of the member's mappings that would now close a refused
   * cycle, and resumes the others.
   */
  Proposal validateLayout(RegistryState state, String author, Layout layout) {
    return validateLayout(state, author, layout, graphValidator);
  }

  /** Validates the layout that is committed with {@code draft}, on the rows that this publishes. */
  Proposal validatePublishedLayout(RegistryState state, Manifest draft, Layout layout) {
    return validateLayout(state, draft.member(), layout, graphValidator.withManifest(draft));
  }

  private Proposal validateLayout(
      RegistryState state, String author, Layout sentLayout, GraphValidator rowValidator) {
    // A voter of release 0 would drop the revisions of views, and differ from the other voters.
    Layout layout =
        Releases.getMinimum(state.getDirectory().members()) >= 1
            ? sentLayout
            : new Layout(sentLayout.tables());
    Layout saved = state.findLayout(author);
    if (layout.equals(saved)) {
      return Proposal.NO_CHANGE;
    }
    List<Change> changes = new ArrayList<>(List.of(new Change.LayoutChange(author, layout)));
    if (saved == null) {
      return Proposal.createWithoutWarnings(changes);
    }
    Map<String, Change> suspensions = reviseSuspensions(state, author, changes.getFirst());
    Supplier<MappingGraph> draft =
        () ->
            compileWithChanges(
                state, Stream.concat(changes.stream(), suspensions.values().stream()).toList());
    MappingGraph graph = draft.get();
    List<String> warnings = new ArrayList<>(rowValidator.checkDefaults(graph, author, saved));
    ResumptionCheck resumptions =
        new ResumptionCheck(state, awaitCompiler().compileGraph(state, state.getVersion()), author);
    for (Change.SuspensionChange suspension :
        resumptions.listSuspensions(graph, rowValidator, warnings::add)) {
      suspensions.put(suspension.mapping(), suspension);
      graph = draft.get();
    }
    List<BrokenMapping> brokenMappings =
        graph.brokenMappings().values().stream()
            .filter(broken -> broken.source().equals(author) || broken.target().equals(author))
            .toList();
    for (BrokenMapping broken : brokenMappings) {
      String problem = broken.problem();
      suspensions.merge(
          broken.name(),
          new Change.SuspensionChange(
              broken.name(),
              problem.substring(0, Math.min(problem.length(), MAX_ADVISORY_LENGTH)),
              /* isAdvisory= */ true),
          (revised, advisory) -> revised.isDeletion() ? advisory : revised);
    }
    changes.addAll(suspensions.values());
    warnings.addAll(
        brokenMappings.stream()
            .map(
                broken ->
                    "mapping '"
                        + broken.name()
                        + "' no longer fits, and peer '"
                        + broken.target()
                        + "' must update it: "
                        + broken.problem())
            .toList());
    return new Proposal(changes, warnings);
  }

  private Map<String, Change> reviseSuspensions(
      RegistryState state, String peer, Change layoutChange) {
    Set<String> peerMappings = new HashSet<>();
    Map<String, Change> changesByMapping = new TreeMap<>();
    for (Revision revision : state.listRevisionsInForce(state.getVersion())) {
      if (revision.change() instanceof Change.MappingChange mapping
          && (mapping.source().equals(peer) || mapping.target().equals(peer))) {
        peerMappings.add(mapping.name());
        deleteSuspension(state, mapping.name())
            .forEach(deletion -> changesByMapping.put(mapping.name(), deletion));
      }
    }
    Set<String> brokenBefore = new HashSet<>(peerMappings);
    brokenBefore.retainAll(
        awaitCompiler().compileGraph(state, state.getVersion()).brokenMappings().keySet());
    RegistryState draft = state.appendVersion("", 0, 0, List.of(layoutChange));
    // A mapping that worked is suspended only if suspending the broken ones leaves a cycle.
    for (Set<String> candidates : List.of(brokenBefore, peerMappings)) {
      Map<String, String> cycles;
      do {
        cycles =
            graphValidator.findRefusals(
                compileWithChanges(draft, List.copyOf(changesByMapping.values())), candidates);
        cycles.forEach(
            (mapping, problem) ->
                changesByMapping.put(mapping, new Change.SuspensionChange(mapping, problem)));
      } while (!cycles.isEmpty());
    }
    return changesByMapping;
  }

  private List<Change.MappingChange> parseChanges(
      RegistryState state, Map<String, String> sqlByName, OptionalLong ifMatch) {
    sqlByName.keySet().forEach(name -> NameCheck.checkName("mapping", name));
    return awaitCompiler().parseMappings(state, sqlByName).values().stream()
        .map(
            mapping ->
                new Change.MappingChange(
                    mapping.name(),
                    mapping.source(),
                    mapping.target(),
                    sqlByName.get(mapping.name()),
                    ifMatch))
        .toList();
  }

  private GraphCompiler awaitCompiler() {
    return compiler.join();
  }

  private MappingGraph compileWithChanges(RegistryState state, List<Change> changes) {
    return awaitCompiler().compileDraft(state, changes);
  }

  private static @Nullable Revision findLastRevision(RegistryState state, String name) {
    return state.findLastRevision(new Change.Key(Change.Kind.MAPPING, name));
  }

  /** The voters stand in for a target that has left. */
  private static void checkTarget(RegistryState state, String author, Change.MappingChange change) {
    boolean isDeparted = state.isDeparted(change.target());
    if (isDeparted ? !state.getDirectory().hasVoter(author) : !change.target().equals(author)) {
      throw new PeerQueryException(
          ErrorCode.FORBIDDEN,
          "mapping '"
              + change.name()
              + "' has target '"
              + change.target()
              + "', so peer '"
              + author
              + "' cannot change it; send the request to "
              + (isDeparted ? "a voter" : "'" + change.target() + "'"));
    }
  }

  /** Lets a request pass that repeats the last one, with the same text and the same If-Match. */
  private static void checkPrecondition(
      RegistryState state, @Nullable Revision last, Change.MappingChange change) {
    if (last == null) {
      checkHistoryRetained(state, change.name(), change.ifMatch());
    } else if (change.ifMatch().isPresent()
        && last.version() > change.ifMatch().getAsLong()
        && !last.change().equals(change)) {
      throw new PeerQueryException(
          ErrorCode.PRECONDITION_FAILED,
          "mapping '"
              + change.name()
              + "' changed in version "
              + last.version()
              + ", after If-Match "
              + change.ifMatch().getAsLong()
              + "; read it again and repeat the edit");
    }
  }

  /** Compaction drops deletions, so an absent mapping may have changed up to the oldest version. */
  private static void checkHistoryRetained(RegistryState state, String name, OptionalLong ifMatch) {
    if (ifMatch.isPresent() && Math.max(1, ifMatch.getAsLong()) < state.getOldestVersion()) {
      throw new PeerQueryException(
          ErrorCode.PRECONDITION_FAILED,
          "mapping '"
              + name
              + "' may have been deleted after If-Match "
              + ifMatch.getAsLong()
              + ", which is before the oldest retained version "
              + state.getOldestVersion()
              + "; repeat the edit with the current version");
    }
  }
}
