package org.peerquery.transport;

/** A duty that a member takes on besides evaluating subqueries. */
public enum Role {
  /** Holds a replica of the registry's log. */
  VOTER,
  /** Batches the subqueries of all queries for a group of peers. */
  RELAY,
  /** Plans, dispatches and merges queries on behalf of other peers. */
  COORDINATOR
}
