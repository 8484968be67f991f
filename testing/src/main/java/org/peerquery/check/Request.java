package org.peerquery.check;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an {@link Operation} tried to do. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(Request.Ask.class),
  @JsonSubTypes.Type(Request.Insert.class),
  @JsonSubTypes.Type(Request.Delete.class),
  @JsonSubTypes.Type(Request.Rollback.class),
  @JsonSubTypes.Type(Request.Edit.class),
  @JsonSubTypes.Type(Request.Leave.class),
  @JsonSubTypes.Type(Request.Join.class),
  @JsonSubTypes.Type(Request.ChangeLayout.class),
  @JsonSubTypes.Type(Request.Maintain.class),
  @JsonSubTypes.Type(Request.OutdatedEdit.class),
  @JsonSubTypes.Type(Request.Fault.class),
  @JsonSubTypes.Type(Request.SetRole.class),
  @JsonSubTypes.Type(Request.Configure.class),
  @JsonSubTypes.Type(Request.Publish.class),
  @JsonSubTypes.Type(Request.SwitchMode.class),
  @JsonSubTypes.Type(Request.LoseSnapshots.class),
  @JsonSubTypes.Type(Request.AwaitErasure.class),
  @JsonSubTypes.Type(Request.ReadVersion.class),
  @JsonSubTypes.Type(Request.AwaitRecovery.class)
})
sealed interface Request {
  /**
   * A query whose one parameter is {@code sender}.
   *
   * @param sameHost whether {@code peer} runs on the recorder's host, so that no partition
   *     separates them
   */
  record Ask(
      String peer,
      String sql,
      String sender,
      @Nullable Long version,
      long timeoutMillis,
      boolean sameHost)
      implements Request {}

  /** A write to the database of {@code peer}. */
  sealed interface Write extends Request {
    String peer();
  }

  /** A write of one row. */
  sealed interface LetterWrite extends Write {
    Letter letter();

    @Override
    default String peer() {
      return letter().peer();
    }
  }

  record Insert(Letter letter) implements LetterWrite {}

  record Delete(Letter letter) implements LetterWrite {}

  /** An insert in a transaction that stays open for a while and is then rolled back. */
  record Rollback(Letter letter) implements LetterWrite {}

  /** Puts a mapping whose text no other edit has, or deletes it if {@code sql} is null. */
  record Edit(String mapping, @Nullable String sql) implements Request {}

  /** Repeats {@code edit} with {@code If-Match: version}, after a later edit of its mapping. */
  record OutdatedEdit(Edit edit, long version) implements Request {}

  /** An event that can change which state of its database {@code peer} serves. */
  sealed interface MemberEvent extends Request {
    String peer();
  }

  /** Makes {@code peer} a snapshot member before its first start. */
  record Configure(String peer, boolean refreshes) implements MemberEvent {}

  record Publish(String peer) implements MemberEvent {}

  /** Restarts {@code peer} with the other {@code publish}, upon which it publishes by itself. */
  record SwitchMode(String peer) implements MemberEvent {}

  /**
   * Deletes the snapshots and the mirrored copies of the stopped {@code peer}, or restores old
   * ones.
   *
   * @param losesLastPublish whether its files are then certainly older than its last publish
   */
  record LoseSnapshots(String peer, boolean losesLastPublish) implements MemberEvent {}

  record Leave(String peer) implements MemberEvent {}

  /** Its response is a listing of the network that was requested after {@code peer} had joined. */
  record Join(String peer) implements MemberEvent {}

  record SetRole(String peer, String role, boolean granted) implements Request {}

  record ChangeLayout(String peer, List<String> columns) implements Write {}

  record Maintain(String peer, LetterDatabase.Maintenance kind) implements Write {}

  /** Lasts until {@code peers} serve again. */
  record Fault(String kind, List<String> peers, Roles roles) implements Request {
    boolean isStart() {
      return kind.equals("start");
    }
  }

  /**
   * The roles when a fault began.
   *
   * @param possibleLeaders the leader, or all voters if none on the recorder's host is the leader
   */
  record Roles(List<String> voters, List<String> possibleLeaders, List<String> coordinators) {}

  /** Its response is a {@link GraphSnapshot}. */
  record ReadVersion(long version) implements Request {}

  /** Succeeds once the copies that {@code peer} mirrors hold no withdrawn letter. */
  record AwaitErasure(String peer) implements Request {}

  /** Succeeds once {@code peer} gives a complete answer, after the last fault. */
  record AwaitRecovery(String peer) implements Request {}
}
