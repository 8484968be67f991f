package org.peerquery.mirror;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.peerquery.model.Deadline;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Manifest;
import org.peerquery.model.MirrorSet;
import org.peerquery.model.PeerQueryException;
import org.peerquery.proto.MirrorProto;
import org.peerquery.registry.ManifestRegistry;
import org.peerquery.registry.protocol.Tasks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the assigned mirrors of a snapshot complete: it adds missing ones, and replaces those that
 * the network chose and that have failed, or been below the minimum release, for {@link
 * MirrorSettings#lossMillis}. The owner does that, and while it is down the first running holder.
 * Not thread-safe.
 *
 * <p>A replaced mirror erases its copy. So only a member that holds the snapshot replaces one, and
 * a replaced holder stays assigned, beyond the target count, until enough others show a copy.
 */
final class MirrorSupervisor {
  private static final Logger LOGGER = LoggerFactory.getLogger(MirrorSupervisor.class);
  private static final int PROBES_PER_LOSS = 5;

  private record Assignment(String owner, String mirror) {}

  private final String localName;
  private final MirrorSettings settings;
  private final ManifestRegistry registry;
  private final SnapshotStager stager;
  private final MirrorChooser chooser;
  private final Predicate<Manifest> holdsSnapshot;
  private Map<Assignment, Deadline> lossDeadlines = new HashMap<>();

  MirrorSupervisor(
      String localName,
      MirrorSettings settings,
      ManifestRegistry registry,
      SnapshotStager stager,
      MirrorChooser chooser,
      Predicate<Manifest> holdsSnapshot) {
    this.localName = localName;
    this.settings = settings;
    this.registry = registry;
    this.stager = stager;
    this.chooser = chooser;
    this.holdsSnapshot = holdsSnapshot;
  }

  /**
   * Returns the delay of the next run, or throws after all manifests if one still lacks a mirror.
   */
  long superviseMirrors() {
    Map<Assignment, Deadline> earlierDeadlines = lossDeadlines;
    lossDeadlines = new HashMap<>();
    long delayMillis = RepeatedTask.NEVER;
    PeerQueryException failure = null;
    for (Manifest manifest : registry.getLocalManifests().listSnapshotManifests()) {
      try {
        if (manifest.mirrors().targetCount() > 0) {
          delayMillis = settings.lossMillis() / PROBES_PER_LOSS;
          superviseChosenMirrors(manifest, earlierDeadlines);
        } else if (manifest.member().equals(localName)
            && holdsSnapshot.test(manifest)
            && stager.getTargetCount() == 0) {
          // A named mirror may have joined since the publish, or be named no longer.
          assignMirrors(manifest, stager.listNamedMirrors());
        }
      } catch (PeerQueryException e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
    return delayMillis;
  }

  private void superviseChosenMirrors(
      Manifest manifest, Map<Assignment, Deadline> earlierDeadlines) {
    SnapshotFetcher.Target target = SnapshotFetcher.Target.fromManifest(manifest);
    List<String> supervisors =
        Stream.concat(Stream.of(manifest.member()), manifest.mirrors().holders().stream()).toList();
    if (manifest.isSuspended()
        || !supervisors.contains(localName)
        || !holdsSnapshot.test(manifest)
        || !chooser
            .probeMembers(target, supervisors.subList(0, supervisors.indexOf(localName)))
            .isEmpty()) {
      return;
    }
    List<String> assigned = listMirrorsWithinTarget(manifest.mirrors());
    List<String> lost = listLostMirrors(manifest, assigned, earlierDeadlines);
    int neededCount = manifest.mirrors().targetCount() - assigned.size() + lost.size();
    for (String added : chooser.chooseMirrors(target, assigned, lost, neededCount)) {
      // A lost mirror may still return, so it stays until there is a replacement.
      if (assigned.size() >= manifest.mirrors().targetCount()) {
        LOGGER.info(
            "Replacing mirror '{}' of peer '{}' by '{}'", lost.getLast(), manifest.member(), added);
        assigned.remove(lost.removeLast());
      }
      assigned.add(added);
      neededCount--;
    }
    if (neededCount == 0 && localName.equals(manifest.member())) {
      moveMirror(target, assigned);
    }
    assigned.addAll(listKeptHolders(manifest, assigned));
    assignMirrors(manifest, assigned);
    if (neededCount > 0 && !chooser.listCandidates(target, assigned).isEmpty()) {
      throw new PeerQueryException(
          ErrorCode.UNAVAILABLE,
          "peer '"
              + manifest.member()
              + "' lacks "
              + neededCount
              + " mirrors, and no running member has "
              + manifest.byteCount()
              + " bytes of free mirror_capacity");
    }
  }

  /** Lists the replaced holders that must keep their copies, since {@code assigned} lack some. */
  private List<String> listKeptHolders(Manifest manifest, List<String> assigned) {
    Map<Boolean, List<String>> holdersByAssignment =
        manifest.mirrors().holders().stream()
            .collect(Collectors.partitioningBy(assigned::contains));
    List<String> replaced = holdersByAssignment.getOrDefault(false, List.of());
    if (replaced.isEmpty()) {
      return List.of();
    }
    // A delayed report can list a holder that has erased its copy since, or is about to.
    long provenCount =
        chooser
            .probeMembers(
                SnapshotFetcher.Target.fromManifest(manifest),
                holdersByAssignment.getOrDefault(true, List.of()))
            .values()
            .stream()
            .filter(
                reply ->
                    !reply.getLacksSnapshot() && reply.getManifestRevision() == manifest.revision())
            .count();
    long keptCount =
        Math.min(
            manifest.mirrors().targetCount() - provenCount, MirrorSet.MAX_COUNT - assigned.size());
    return replaced.stream().limit(Math.max(0, keptCount)).toList();
  }

  /** Replaces one of {@code assigned} by a member elsewhere, if all are at the owner's site. */
  private void moveMirror(SnapshotFetcher.Target target, List<String> assigned) {
    if (chooser.sharesOneSite(target, assigned) && chooser.hasRemoteCandidate(target, assigned)) {
      List<String> chosen = chooser.chooseMirrors(target, assigned, List.of(), 1);
      if (!chosen.isEmpty() && !chooser.sharesOneSite(target, chosen)) {
        LOGGER.info(
            "Replacing mirror '{}' by '{}', which is at another site",
            assigned.getLast(),
            chosen.getFirst());
        assigned.set(assigned.size() - 1, chosen.getFirst());
      }
    }
  }

  /** Omits the replaced holders. If one is this member, it omits another mirror instead. */
  private List<String> listMirrorsWithinTarget(MirrorSet mirrors) {
    List<String> assigned = new ArrayList<>(mirrors.assigned());
    while (assigned.size() > mirrors.targetCount()) {
      assigned.remove(assigned.size() - (assigned.getLast().equals(localName) ? 2 : 1));
    }
    return assigned;
  }

  private List<String> listLostMirrors(
      Manifest manifest, List<String> assigned, Map<Assignment, Deadline> earlierDeadlines) {
    List<String> others = assigned.stream().filter(name -> !name.equals(localName)).toList();
    Map<String, MirrorProto.ProbeReply> replies =
        chooser.probeMembers(SnapshotFetcher.Target.fromManifest(manifest), others);
    List<String> lost = new ArrayList<>();
    for (String mirror : others) {
      if (chooser.isOutdated(mirror)
          || !replies
              .getOrDefault(mirror, MirrorProto.ProbeReply.getDefaultInstance())
              .getCanHold()) {
        Assignment assignment = new Assignment(manifest.member(), mirror);
        Deadline deadline =
            earlierDeadlines.getOrDefault(assignment, Deadline.afterMillis(settings.lossMillis()));
        lossDeadlines.put(assignment, deadline);
        if (deadline.isExpired()) {
          lost.add(mirror);
        }
      }
    }
    return lost;
  }

  private void assignMirrors(Manifest manifest, List<String> mirrors) {
    if (!mirrors.equals(manifest.mirrors().assigned())) {
      Tasks.awaitResult(
          registry.assignMirrors(manifest, mirrors, MirrorProtocol.createRegistryDeadline()));
    }
  }
}
