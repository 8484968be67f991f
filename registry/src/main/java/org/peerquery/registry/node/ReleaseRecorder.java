package org.peerquery.registry.node;

import java.util.HashMap;
import java.util.Map;
import org.peerquery.model.Deadline;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.protocol.ChangeCommand;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** At the leader, saves the release numbers that the members have reported. Methods block. */
final class ReleaseRecorder {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReleaseRecorder.class);
  private static final long CHANGE_TIMEOUT_MILLIS = 5_000;

  private final MemberDirectory directory;
  private final ChangeSender sender;

  ReleaseRecorder(MemberDirectory directory, ChangeSender sender) {
    this.directory = directory;
    this.sender = sender;
  }

  /**
   * Saves all changed numbers in one version. It saves nothing while a voter has no release number,
   * since that voter would drop them from its log. A voter's number never falls.
   */
  void recordReleases(Map<String, Integer> reportedNumbersByMember) {
    Map<String, Integer> changedNumbersByMember = new HashMap<>();
    for (Member member : directory.listMembers()) {
      int number = reportedNumbersByMember.getOrDefault(member.name(), member.releaseNumber());
      if (member.hasRole(Role.VOTER)) {
        number = Math.max(number, member.releaseNumber());
        if (number == 0) {
          return;
        }
      }
      if (number != member.releaseNumber()) {
        changedNumbersByMember.put(member.name(), number);
      }
    }
    if (changedNumbersByMember.isEmpty()) {
      return;
    }
    try {
      sender.sendChange(
          new ChangeCommand.RecordReleases(changedNumbersByMember),
          Deadline.afterMillis(CHANGE_TIMEOUT_MILLIS));
      LOGGER.info("saved the release numbers of {} members", changedNumbersByMember.size());
    } catch (PeerQueryException e) {
      LOGGER.warn("cannot save the members' release numbers yet: {}", e.getMessage());
    }
  }
}
