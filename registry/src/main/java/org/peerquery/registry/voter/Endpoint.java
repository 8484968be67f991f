package org.peerquery.registry.voter;

import io.microraft.RaftEndpoint;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.proto.RaftProto;

/**
 * One term of service of a voter in the Raft group. A member that is removed and added again gets a
 * higher {@code incarnation}, so that replaying its removal does not stop its new replica.
 */
record Endpoint(String name, long incarnation) implements RaftEndpoint {
  static Endpoint fromProto(RaftProto.Endpoint endpoint) {
    return new Endpoint(endpoint.getName(), endpoint.getIncarnation());
  }

  static List<String> listNames(Collection<RaftEndpoint> endpoints) {
    return endpoints.stream().map(endpoint -> ((Endpoint) endpoint).name).toList();
  }

  static @Nullable Endpoint findByName(Collection<RaftEndpoint> endpoints, String name) {
    return endpoints.stream()
        .map(Endpoint.class::cast)
        .filter(endpoint -> endpoint.name.equals(name))
        .findAny()
        .orElse(null);
  }

  RaftProto.Endpoint toProto() {
    return RaftProto.Endpoint.newBuilder().setName(name).setIncarnation(incarnation).build();
  }

  @Override
  public Object getId() {
    return name + "#" + incarnation;
  }
}
