package org.peerquery.rewrite.search;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.peerquery.model.Deadline;
import org.peerquery.rewrite.factor.FactorContainment;
import org.peerquery.rewrite.factor.FactoredGoal;
import org.peerquery.rewrite.graph.FactorUnfolder;
import org.peerquery.rewrite.unfold.Workspace;

/** The buffers and algorithms of one thread that works on one root goal. */
public final class SearchContext {
  private final BitSet strictColumns;
  private final Deadline abortDeadline;
  private final Workspace workspace = new Workspace();
  private final FactorUnfolder unfolder;
  private final FactorContainment containment = new FactorContainment(workspace);
  private final List<FactoredGoal> results = new ArrayList<>();
  private int sequenceNumber;
  private long reportedWork;

  /**
   * @param strictColumns the columns without whose value a goal has no row
   * @param abortDeadline see {@link WorkMeter#setDeadline}
   */
  public SearchContext(BitSet strictColumns, Deadline abortDeadline) {
    this.strictColumns = strictColumns;
    this.abortDeadline = abortDeadline;
    workspace.setDeadline(abortDeadline);
    unfolder = new FactorUnfolder(workspace, strictColumns);
  }

  /** Returns a context for another thread. */
  SearchContext createSibling() {
    return new SearchContext(strictColumns, abortDeadline);
  }

  public Workspace getWorkspace() {
    return workspace;
  }

  public FactorUnfolder getUnfolder() {
    return unfolder;
  }

  public FactorContainment getContainment() {
    return containment;
  }

  /** Returns the same empty list each time. */
  public List<FactoredGoal> clearResults() {
    results.clear();
    return results;
  }

  int takeSequenceNumber() {
    return ++sequenceNumber;
  }

  /** Returns the work since the last call. */
  long takeSpentWork() {
    long work = workspace.getSpentWork() - reportedWork;
    reportedWork += work;
    return work;
  }
}
