package org.peerquery.registry.voter;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;
import org.peerquery.registry.protocol.ChangeCommand;
import org.peerquery.registry.protocol.Configuration;
import org.peerquery.registry.state.Change;
import org.peerquery.registry.state.RegistryState;
import org.peerquery.registry.state.Revision;
import org.peerquery.registry.state.RevokedTokens;
import org.peerquery.transport.Member;
import org.peerquery.transport.Role;

/**
 * Checks revocations of personal tokens. Any member may save ids for another, from its backup of
 * them: only their owner knows the ids of valid tokens, and each id counts for its author's limit.
 */
final class RevocationValidator {
  private RevocationValidator() {}

  static Proposal validateRevocation(
      RegistryState state, Member author, ChangeCommand.RevokeTokens revoke) {
    String owner = MemberValidator.getMember(state, revoke.owner()).name();
    Set<Long> newIds = new LinkedHashSet<>(revoke.ids());
    List<Revision> pages = listPages(state, owner);
    pages.forEach(page -> RevokedTokens.decodePage(page.change()).forEach(newIds::remove));
    if (newIds.isEmpty()) {
      return Proposal.NO_CHANGE;
    }
    boolean isOwner = owner.equals(author.name());
    checkLimit(state, author.name(), isOwner, newIds.size());

    int pageIndex = pages.size();
    List<Long> ids = new ArrayList<>();
    if (!pages.isEmpty() && pages.getLast().author().equals(author.name())) {
      pageIndex--;
      ids.addAll(RevokedTokens.decodePage(pages.getLast().change()));
    }
    ids.addAll(newIds);
    List<Change> changes = new ArrayList<>();
    for (int start = 0; start < ids.size(); start += RevokedTokens.IDS_PER_PAGE) {
      int end = Math.min(ids.size(), start + RevokedTokens.IDS_PER_PAGE);
      changes.add(RevokedTokens.encodePage(owner, pageIndex++, ids.subList(start, end)));
    }
    if (isOwner
        && author.hasRole(Role.VOTER)
        && state.getDirectory().listVoters().size() <= Configuration.MAX_LOST_DISK_COUNT) {
      // A restore of the owner can revert the log too. A new directory version ends the polls of
      // all members, which then expose that disk and back up the ids.
      changes.add(new Change.MemberChange(owner, author));
    }
    return Proposal.createWithoutWarnings(changes);
  }

  private static List<Revision> listPages(RegistryState state, String owner) {
    List<Revision> pages = new ArrayList<>();
    while (true) {
      Revision page = state.findLastRevision(RevokedTokens.createKey(owner, pages.size()));
      if (page == null) {
        return pages;
      }
      pages.add(page);
    }
  }

  private static void checkLimit(
      RegistryState state, String author, boolean isOwner, int addedCount) {
    long savedCount =
        state.listRevisionsInForce(state.getVersion()).stream()
            .filter(revision -> revision.author().equals(author))
            .map(Revision::change)
            .filter(RevokedTokens::isPage)
            .filter(page -> RevokedTokens.getOwner(page).equals(author) == isOwner)
            .mapToLong(page -> RevokedTokens.decodePage(page).size())
            .sum();
    if (savedCount + addedCount > RevokedTokens.MAX_ID_COUNT) {
      throw new PeerQueryException(
          ErrorCode.TOO_LARGE,
          "peer '%s' has saved %s revocations of %s, and %s more would exceed the limit of %s"
              .formatted(
                  author,
                  savedCount,
                  isOwner ? "its personal tokens" : "other members' personal tokens",
                  addedCount,
                  RevokedTokens.MAX_ID_COUNT));
    }
  }
}
