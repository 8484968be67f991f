package org.peerquery.server;

import static org.peerquery.server.JsonArrays.writeObjects;
import static org.peerquery.server.JsonArrays.writeStrings;

import com.fasterxml.jackson.core.JsonGenerator;
import io.prometheus.metrics.model.snapshots.Labels;
import java.io.IOException;
import java.util.List;
import org.peerquery.registry.MappingProblem;
import org.peerquery.registry.NetworkStatus;
import org.peerquery.registry.Registry;
import org.peerquery.server.http.Access;
import org.peerquery.server.http.ApiResponse;
import org.peerquery.server.http.Metrics;
import org.peerquery.server.http.Routes;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;

/** Encodes the health of the whole network, as JSON and as a voter's metrics. */
final class NetworkStatusRoutes {
  private NetworkStatusRoutes() {}

  static void addRoutes(Routes routes, Registry registry) {
    routes.addRoute(
        "GET",
        "/v1/network/status",
        Access.QUERY,
        call -> registry.readNetworkStatus().thenApply(NetworkStatusRoutes::encodeStatus));
  }

  static void addMetrics(Metrics metrics, NetworkStatus network) {
    for (Role role : Role.values()) {
      Labels labels = Labels.of("role", role.getWireName());
      metrics.addGauge("network_role_holders", labels, network.countHolders(role));
      metrics.addGauge("network_role_live", labels, network.countLiveHolders(role));
      metrics.addGauge("network_role_minimum", labels, network.getMinimumCount(role));
    }
    for (NetworkStatus.MemberStatus status : network.members()) {
      Labels labels =
          Labels.of("member", status.member().name(), "contact", status.member().offer().contact());
      metrics.addGauge(
          "network_member_up", labels, status.liveness() == NetworkStatus.Liveness.UP ? 1 : 0);
      metrics.addGauge(
          "network_member_unapproved_roles", labels, status.listUnapprovedRoles().size());
      if (status.lastContactAge() != null) {
        metrics.addGauge(
            "network_member_last_contact_seconds",
            labels.add("release", status.release()),
            status.lastContactAge().toSeconds());
      }
      for (MappingProblem problem : status.problems()) {
        metrics.addGauge(
            "network_mapping_" + StatusRoutes.formatName(problem.state()),
            labels.add("mapping", problem.mapping()),
            1);
      }
    }
  }

  private static ApiResponse encodeStatus(NetworkStatus network) {
    return ApiResponse.ofFields(
        200,
        json -> {
          writeStrings(json, "warnings", network.listWarnings());
          writeObjects(
              json,
              "roles",
              List.of(Role.values()),
              role -> {
                json.writeStringField("role", role.getWireName());
                json.writeNumberField("holders", network.countHolders(role));
                json.writeNumberField("live", network.countLiveHolders(role));
                json.writeNumberField("minimum", network.getMinimumCount(role));
              });
          writeObjects(json, "members", network.members(), status -> writeMember(json, status));
        });
  }

  private static void writeMember(JsonGenerator json, NetworkStatus.MemberStatus status)
      throws IOException {
    Member member = status.member();
    json.writeStringField("name", member.name());
    json.writeStringField("state", StatusRoutes.formatName(status.liveness()));
    json.writeStringField("voter_state", StatusRoutes.formatName(status.voterState()));
    json.writeFieldName("last_contact_seconds");
    if (status.lastContactAge() == null) {
      json.writeNull();
    } else {
      json.writeNumber(status.lastContactAge().toSeconds());
    }
    json.writeStringField("release", status.release());
    json.writeStringField("contact", member.offer().contact());
    json.writeStringField("site", member.offer().site());
    writeStrings(json, "roles", Role.listWireNames(member.roles()));
    writeStrings(json, "offered_roles", Role.listWireNames(member.offer().roles()));
    writeStrings(json, "unapproved_roles", Role.listWireNames(status.listUnapprovedRoles()));
    StatusRoutes.writeMappingProblems(json, status.problems());
  }
}
