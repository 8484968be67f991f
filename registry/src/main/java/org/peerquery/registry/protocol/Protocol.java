package org.peerquery.registry.protocol;

import org.peerquery.transport.MessageType;

/**
 * The registry's message types. registry.proto, raft.proto and witness.proto define their payloads.
 */
public final class Protocol {
  /** Any member answers with its {@link NodeStatus}. */
  public static final MessageType STATUS = new MessageType(16, "registry_status", true);

  /** The same, once the member's version or directory version exceeds the one in the request. */
  public static final MessageType WATCH = new MessageType(17, "registry_watch", false);

  public static final MessageType DIRECTORY = new MessageType(18, "registry_directory", true);
  public static final MessageType DELTA = new MessageType(19, "registry_delta", true);
  public static final MessageType HISTORY = new MessageType(20, "registry_history", true);
  public static final MessageType LISTING = new MessageType(21, "registry_listing", true);
  public static final MessageType CHANGE = new MessageType(22, "registry_change", true);
  public static final MessageType RAFT = new MessageType(23, "registry_raft", false);
  public static final MessageType REPLICA_STATUS =
      new MessageType(24, "registry_replica_status", true);
  public static final MessageType LOG_RANGE = new MessageType(25, "registry_log_range", true);

  public static final MessageType INVITATIONS = new MessageType(26, "registry_invitations", true);

  /** Reads or advances the mark that any member holds for the sender. */
  public static final MessageType MARK = new MessageType(27, "registry_mark", true);

  public static final MessageType ANNOUNCE = new MessageType(28, "registry_announce", true);

  /** Any member answers with its directory, reduced to the voters. */
  public static final MessageType VOTERS = new MessageType(29, "registry_voters", true);

  /** Any member stores the directory of a recovery, and answers with the marks that it holds. */
  public static final MessageType FENCE = new MessageType(47, "registry_fence", true);

  public static final MessageType MANIFESTS = new MessageType(34, "registry_manifests", true);

  /** A voter tells a member that a refusal suspects one of its mappings. */
  public static final MessageType SUSPECT = new MessageType(46, "registry_suspect", true);

  /** A voter answers with what it knows of the members' health. It needs no majority. */
  public static final MessageType SURVEY = new MessageType(41, "registry_survey", true);

  /** A process that a voter refuses as no member shows it the receipt of its join. */
  public static final MessageType JOIN_RECEIPT = new MessageType(30, "registry_join_receipt", true);

  /** Any member answers with the free space of its disk, which a new voter needs. */
  public static final MessageType DISK_SPACE = new MessageType(31, "registry_disk_space", true);

  /** Like {@link #STATUS}, once the voter has compared its log with the mark at its witnesses. */
  public static final MessageType CHECKED_STATUS =
      new MessageType(36, "registry_checked_status", true);

  /** A voter answers with a receipt of its own, and those that it holds from other voters. */
  public static final MessageType RECEIPTS = new MessageType(37, "registry_receipts", true);

  /** Any member answers with its backup of the sender's revoked personal tokens. */
  public static final MessageType REVOCATIONS = new MessageType(38, "registry_revocations", true);

  /** Any member tells a refused process whether the voters confirm its removal. */
  public static final MessageType REMOVAL = new MessageType(39, "registry_removal", true);

  /**
   * A voter asks another to go on without the members that are down, and it answers once it does.
   */
  public static final MessageType RESUME = new MessageType(45, "registry_resume", true);

  // Code 40 is reserved: released peers send it as registry_revocation_page.

  /** The longest time for which a {@link #WATCH} request is held. */
  public static final long WATCH_MILLIS = 20_000;

  /** The size at which a reply with revisions or log bytes is cut. */
  public static final int PAGE_BYTES = 1 << 20;

  private Protocol() {}

  public static byte[] encodeEmptyRequest() {
    return new byte[0];
  }
}
