package org.peerquery.bench;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.PeerQueryException;

/**
 * What happens in a run besides the arrival of queries.
 *
 * @param onlyKind the one kind of query to send, or null for the full mix
 * @param hotShare the share of queries asked at the largest hub for the most frequent person
 * @param gzip whether the client asks for compressed answers
 * @param fullCoverage whether the client asks for each path as a list of names
 * @param writesPerSecond the commits to all members' databases together, or null for the default
 * @param publishInterval the time between two publishes of each snapshot member, or zero for none
 * @param downShare the share of the peers that are down throughout
 * @param lateShare the share of the peers that reply {@code lateDelay} late
 * @param restartsPerHour the share of the peers that restarts each hour
 * @param editInterval zero for no edits
 * @param roleFault what happens to a hub, a coordinator, a relay and the registry leader at once,
 *     or null
 * @param extraMembers members that join or leave during the run, and are the source of no mapping
 * @param auditCount the most audits after a run on a query file
 */
public record Scenario(
    @Nullable String onlyKind,
    double hotShare,
    boolean gzip,
    boolean fullCoverage,
    @Nullable Double writesPerSecond,
    Duration publishInterval,
    double downShare,
    double lateShare,
    Duration lateDelay,
    double restartsPerHour,
    Duration downtime,
    Duration editInterval,
    @Nullable Fault roleFault,
    List<ExternalOutage> externalOutages,
    List<String> extraMembers,
    int auditCount) {
  private static final double MAX_WEAK_SHARE = 0.5;
  private static final int MAX_WRITES_PER_SECOND = 10_000;

  /** A kill closes a peer's connections, while a pause leaves them open and silent. */
  public enum Fault {
    KILL,
    PAUSE
  }

  /** An outage that something else causes, of one peer or of all peers on one host. */
  public record ExternalOutage(String peerOrHost, Instant start, Instant end) {}

  public Scenario {
    if (writesPerSecond != null
        && !(writesPerSecond >= 0 && writesPerSecond <= MAX_WRITES_PER_SECOND)) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          "--writes must be from 0 to " + MAX_WRITES_PER_SECOND + ", but is " + writesPerSecond);
    }
    if (!(downShare >= 0 && lateShare >= 0 && downShare + lateShare <= MAX_WEAK_SHARE)
        || lateDelay.isNegative()
        || publishInterval.isNegative()) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          "--down-share, --late-share, --late-ms and --publish-interval must not be negative, and the two shares together must not exceed "
              + MAX_WEAK_SHARE);
    }
    if (!(hotShare >= 0 && hotShare <= 1 && restartsPerHour >= 0)
        || downtime.isNegative()
        || editInterval.isNegative()) {
      throw new PeerQueryException(
          ErrorCode.INVALID_CONFIGURATION,
          "the hot share must be from 0 to 1, and the restart share, the downtime and the edit interval must not be negative");
    }
  }
}
