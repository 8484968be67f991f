package org.peerquery.transport;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/** A duty that a member takes on besides evaluating subqueries. */
public enum Role {
  /** Holds a replica of the registry's log. */
  VOTER,
  /** Batches the subqueries of all queries for a group of peers. */
  RELAY,
  /** Plans, dispatches and merges queries on behalf of other peers. */
  COORDINATOR;

  /** Returns the role with {@code wireName}, or throws {@code INVALID_REQUEST}. */
  public static Role parseRole(String wireName) {
    return Arrays.stream(values())
        .filter(role -> role.getWireName().equals(wireName))
        .findAny()
        .orElseThrow(
            () ->
                new PeerQueryException(
                    ErrorCode.INVALID_REQUEST,
                    "role '" + wireName + "' does not exist; use voter, relay or coordinator"));
  }

  public static List<String> listWireNames(Collection<Role> roles) {
    return roles.stream().sorted().map(Role::getWireName).toList();
  }

  public String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
