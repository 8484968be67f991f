package org.peerquery.registry.node;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.Layout;
import org.peerquery.registry.state.Change;
import org.peerquery.registry.state.GraphCompiler;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.registry.state.Revision;
import org.peerquery.sql.MappingParser;

/**
 * Finds the mappings with an ambiguous key that an earlier release accepted. They count as broken,
 * but no revision records that. Parsing a large network takes seconds, so it runs on an executor,
 * once for each text and pair of layouts. Thread-safe.
 */
final class AmbiguousKeyScanner {
  private record Input(
      Change.MappingChange mapping, @Nullable Layout source, @Nullable Layout target) {}

  private record Result(Input input, Optional<String> problem) {}

  private final Supplier<RegistryState> states;
  private final Executor executor;
  private final Runnable changeListener;
  private final AtomicBoolean isScanning = new AtomicBoolean();
  private Map<String, Result> resultsByName = Map.of();
  private volatile Map<Change.MappingChange, String> problems = Map.of();

  /** {@code changeListener} runs on {@code executor} after {@link #getProblems} has changed. */
  AmbiguousKeyScanner(Supplier<RegistryState> states, Executor executor, Runnable changeListener) {
    this.states = states;
    this.executor = executor;
    this.changeListener = changeListener;
  }

  /** Returns the problems of the last finished scan. */
  Map<Change.MappingChange, String> getProblems() {
    return problems;
  }

  /** Scans the current state, unless a scan is running, which then continues with that state. */
  void startScan() {
    if (isScanning.compareAndSet(false, true)) {
      executor.execute(
          () -> {
            RegistryState state = states.get();
            try {
              scanState(state);
            } finally {
              isScanning.set(false);
            }
            if (states.get().getVersion() != state.getVersion()) {
              startScan();
            }
          });
    }
  }

  private void scanState(RegistryState state) {
    Map<String, Result> results = new HashMap<>();
    Map<Change.MappingChange, String> found = new HashMap<>();
    for (Revision revision : state.listRevisionsInForce(state.getVersion())) {
      if (revision.change() instanceof Change.MappingChange mapping && !mapping.isSuspended()) {
        Input input =
            new Input(
                mapping, state.findLayout(mapping.source()), state.findLayout(mapping.target()));
        Result result = resultsByName.get(mapping.name());
        if (result == null || !result.input().equals(input)) {
          result = new Result(input, findProblem(mapping, state));
        }
        results.put(mapping.name(), result);
        result.problem().ifPresent(problem -> found.put(mapping, problem));
      }
    }
    resultsByName = results;
    if (!found.equals(problems)) {
      problems = Map.copyOf(found);
      changeListener.run();
    }
  }

  private static Optional<String> findProblem(Change.MappingChange mapping, RegistryState state) {
    return Optional.ofNullable(
        GraphCompiler.findKeyProblem(
            MappingParser.fitMapping(
                    mapping.name(),
                    Objects.requireNonNull(mapping.sql()),
                    new MappingParser.Endpoints(mapping.source(), mapping.target()),
                    state::findLayout)
                .mapping(),
            state::findLayout));
  }
}
