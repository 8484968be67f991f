package org.peerquery.server;

import static org.peerquery.server.JsonArrays.writeObjects;
import static org.peerquery.server.JsonArrays.writeStrings;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.OpenInvitation;
import org.peerquery.registry.Registry;
import org.peerquery.server.http.Access;
import org.peerquery.server.http.ApiCall;
import org.peerquery.server.http.ApiResponse;
import org.peerquery.server.http.Routes;
import org.peerquery.transport.AddressBook;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;

/** The endpoints that list members, invite peers and change roles. */
final class MembershipRoutes {
  private static final String ROLE_PATH = "/v1/peers/{name}/roles/{role}";

  private MembershipRoutes() {}

  static void addRoutes(Routes routes, Registry registry) {
    AddressBook addressBook = registry.getAddressBook();
    routes.addRoute(
        "GET",
        "/v1/members",
        Access.QUERY,
        call ->
            addressBook
                .refreshMembers()
                .handle(
                    (refreshed, failure) ->
                        encodeMembers(addressBook.listMembers(), failure == null)));
    routes.addWorkerRoute(
        "POST", "/v1/invitations", Access.ADMIN, call -> invitePeer(registry, call));
    routes.addRoute(
        "GET",
        "/v1/invitations",
        Access.ADMIN,
        call ->
            registry
                .listInvitations(call.createReadDeadline())
                .thenApply(MembershipRoutes::encodeInvitations));
    routes.addRoute(
        "DELETE",
        "/v1/invitations/{id}",
        Access.ADMIN,
        call ->
            registry
                .revokeInvitation(call.getPathParameter("id"), call.createChangeDeadline())
                .thenApply(GraphRoutes::encodeChange));
    routes.addRoute(
        "POST",
        "/v1/network/resume",
        Access.ADMIN,
        call ->
            registry
                .resumeVoters(call.createChangeDeadline())
                .thenApply(
                    voters ->
                        ApiResponse.ofFields(200, json -> writeStrings(json, "voters", voters))));
    routes.addRoute("PUT", ROLE_PATH, Access.ADMIN, call -> setRole(registry, call, true));
    routes.addRoute("DELETE", ROLE_PATH, Access.ADMIN, call -> setRole(registry, call, false));
    routes.addRoute(
        "PUT",
        ROLE_PATH + "/approval",
        Access.ADMIN,
        call ->
            registry
                .approveRole(
                    call.getPathParameter("name"),
                    Role.parseRole(call.getPathParameter("role")),
                    call.createChangeDeadline())
                .thenApply(GraphRoutes::encodeChange));
  }

  private static CompletableFuture<ApiResponse> invitePeer(Registry registry, ApiCall call) {
    JsonNode body = call.getBodyJson();
    JsonNode replaceKey = body.path("replace_key");
    JsonNode gateways = body.path("gateways");
    if (!body.path("name").isTextual()
        || !(gateways.isMissingNode() || gateways.isArray())
        || !(replaceKey.isMissingNode() || replaceKey.isBoolean())) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          "the body needs the string 'name', and may have the boolean 'replace_key' and the array 'gateways'");
    }
    return registry
        .invitePeer(
            body.path("name").textValue(),
            replaceKey.booleanValue(),
            gateways.valueStream().map(JsonNode::asText).toList(),
            call.createChangeDeadline())
        .thenApply(
            invitation ->
                ApiResponse.ofFields(200, json -> json.writeStringField("invitation", invitation)));
  }

  private static CompletableFuture<ApiResponse> setRole(
      Registry registry, ApiCall call, boolean granted) {
    Role role = Role.parseRole(call.getPathParameter("role"));
    return registry
        .setRole(call.getPathParameter("name"), role, granted, call.createChangeDeadline())
        .thenApply(GraphRoutes::encodeChange);
  }

  private static ApiResponse encodeInvitations(List<OpenInvitation> invitations) {
    return ApiResponse.ofFields(
        200,
        json ->
            writeObjects(
                json,
                "invitations",
                invitations,
                invitation -> {
                  json.writeStringField("id", invitation.id());
                  json.writeStringField("name", invitation.peer());
                  json.writeStringField("invited_by", invitation.author());
                  json.writeBooleanField("replace_key", invitation.replacesKey());
                  json.writeStringField("expires_at", invitation.expiresAt().toString());
                }));
  }

  private static ApiResponse encodeMembers(List<Member> members, boolean confirmed) {
    return ApiResponse.ofFields(
        200,
        json -> {
          json.writeBooleanField("confirmed", confirmed);
          writeObjects(
              json,
              "members",
              members,
              member -> {
                json.writeStringField("name", member.name());
                json.writeStringField("full_name", member.offer().fullName());
                json.writeStringField("host", member.address().host());
                json.writeNumberField("port", member.address().port());
                writeStrings(json, "gateways", member.address().gateways());
                writeStrings(json, "roles", Role.listWireNames(member.roles()));
                json.writeStringField("fingerprint", member.fingerprint());
              });
        });
  }
}
