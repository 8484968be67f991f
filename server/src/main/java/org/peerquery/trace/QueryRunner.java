package org.peerquery.trace;

import org.peerquery.execute.Answer;
import org.peerquery.model.MappingGraph;
import org.peerquery.model.Query;

/** Plans and executes a query in the layout of {@code peer}, on a part of the mapping graph. */
@FunctionalInterface
public interface QueryRunner {
  Answer runQuery(MappingGraph subgraph, String peer, Query query);
}
