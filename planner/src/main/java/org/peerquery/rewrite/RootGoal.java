package org.peerquery.rewrite;

import org.peerquery.logic.Goal;

/** A goal whose rows are the union, over all paths into {@code peer}, of its rows on each path. */
public record RootGoal(String peer, Goal goal) {}
