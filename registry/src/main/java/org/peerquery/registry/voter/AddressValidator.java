package org.peerquery.registry.voter;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.state.Directory;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.transport.Address;
import org.peerquery.transport.Member;

/** Checks members' addresses, and the gateways that they name. */
public final class AddressValidator {
  private static final Pattern HOST_PATTERN = Pattern.compile("[A-Za-z0-9_.:%-]{1,253}");
  private static final int MAX_PORT = 65_535;

  private AddressValidator() {}

  static void checkAddress(RegistryState state, String name, Address address) {
    if (address.usesGateways()) {
      checkGateways(state, name, address);
    } else if (!HOST_PATTERN.matcher(address.host()).matches()
        || address.port() < 1
        || address.port() > MAX_PORT) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          "address '%s' port %s of peer '%s' is invalid; give a host name or IP address, and a port from 1 to %s"
              .formatted(address.host(), address.port(), name, MAX_PORT));
    }
  }

  /** Returns a warning for each member that loses a gateway when {@code peer} is removed. */
  static List<String> listRemovalWarnings(RegistryState state, String peer) {
    return state.getDirectory().members().stream()
        .filter(member -> member.address().gateways().contains(peer))
        .map(
            member ->
                "peer '%s' was %s of peer '%s'; change gateways in the peer.properties of '%3$s'"
                    .formatted(
                        peer,
                        isLastGateway(state.getDirectory(), peer, member)
                            ? "the last gateway"
                            : "a gateway",
                        member.name()))
        .toList();
  }

  /** Refuses a change after which {@code peer} is no gateway, if a member has no other. */
  public static void checkNotLastGateway(Directory directory, String peer) {
    List<String> dependents =
        directory.members().stream()
            .filter(member -> isLastGateway(directory, peer, member))
            .map(Member::name)
            .toList();
    if (!dependents.isEmpty()) {
      throw new PeerQueryException(
          ErrorCode.SPLITS_NETWORK,
          "peer '%s' is the last gateway of %s; first add another to gateways in their peer.properties, or remove it anyway with --mappings keep or --mappings delete"
              .formatted(peer, String.join(", ", dependents)));
    }
  }

  /** Refuses a removal of {@code peer} that would cut off the majority of the other voters. */
  static void checkVotersStayReachable(Directory directory, String peer) {
    List<Member> voters =
        directory.listVoters().stream().filter(voter -> !voter.name().equals(peer)).toList();
    List<String> dependents =
        voters.stream()
            .filter(voter -> isLastGateway(directory, peer, voter))
            .map(Member::name)
            .toList();
    if (!dependents.isEmpty() && 2 * dependents.size() >= voters.size()) {
      throw new PeerQueryException(
          ErrorCode.SPLITS_NETWORK,
          "peer '%s' is the last gateway of the voters %s, without which no majority remains; first give them another gateway, or replace them"
              .formatted(peer, String.join(", ", dependents)));
    }
  }

  public static boolean isLastGateway(Directory directory, String peer, Member member) {
    return member.address().gateways().contains(peer)
        && member.address().gateways().stream()
            .filter(gateway -> canBeGateway(directory, gateway))
            .toList()
            .equals(List.of(peer));
  }

  private static boolean canBeGateway(Directory directory, String name) {
    return directory.members().stream()
        .anyMatch(member -> member.name().equals(name) && !member.address().usesGateways());
  }

  private static void checkGateways(RegistryState state, String name, Address address) {
    List<String> gateways = address.gateways();
    if (!address.equals(Address.ofGateways(gateways))
        || gateways.size() > Address.MAX_GATEWAY_COUNT
        || Set.copyOf(gateways).size() < gateways.size()) {
      throw new PeerQueryException(
          ErrorCode.INVALID_REQUEST,
          "peer '%s' needs either a host and a port, or up to %s distinct gateways"
              .formatted(name, Address.MAX_GATEWAY_COUNT));
    }
    for (String gateway : gateways) {
      if (gateway.equals(name) || !canBeGateway(state.getDirectory(), gateway)) {
        throw Address.createGatewayError(gateway);
      }
    }
  }
}
