package org.peerquery.registry.state;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.ErrorCode;
import org.peerquery.model.Layout;
import org.peerquery.transport.Member;

/** A new value for one key of the registry, or its deletion. */
public sealed interface Change {
  /** Identifies what this change replaces. */
  Key getKey();

  boolean isDeletion();

  /** The kinds of keys. */
  enum Kind {
    MEMBER,
    LAYOUT,
    MAPPING,
    INVITATION,
    SUSPENSION,
    REQUEST
  }

  record Key(Kind kind, String name) {}

  record MemberChange(String name, @Nullable Member member) implements Change {
    @Override
    public Key getKey() {
      return new Key(Kind.MEMBER, name);
    }

    @Override
    public boolean isDeletion() {
      return member == null;
    }
  }

  record LayoutChange(String peer, @Nullable Layout layout) implements Change {
    @Override
    public Key getKey() {
      return new Key(Kind.LAYOUT, peer);
    }

    @Override
    public boolean isDeletion() {
      return layout == null;
    }
  }

  /**
   * Keeps the request's {@code ifMatch}, to tell a repeated request from a conflicting one.
   *
   * @param suspensionReason if not null, the mapping keeps its text and is absent from the graph
   */
  record MappingChange(
      String name,
      String source,
      String target,
      @Nullable String sql,
      OptionalLong ifMatch,
      @Nullable String suspensionReason)
      implements Change {
    public MappingChange(
        String name, String source, String target, @Nullable String sql, OptionalLong ifMatch) {
      this(name, source, target, sql, ifMatch, null);
    }

    public boolean isSuspended() {
      return suspensionReason != null;
    }

    @Override
    public Key getKey() {
      return new Key(Kind.MAPPING, name);
    }

    @Override
    public boolean isDeletion() {
      return sql == null;
    }

    public MappingChange createDeletion(OptionalLong deletionIfMatch) {
      return new MappingChange(name, source, target, null, deletionIfMatch);
    }
  }

  /**
   * Makes {@code mapping} count as broken, since a layout change let it close a refused cycle.
   *
   * @param isAdvisory whether it instead records broken rules, for a target that holds no graph, or
   *     is a page of {@link RevokedTokens}
   */
  record SuspensionChange(String mapping, @Nullable String problem, boolean isAdvisory)
      implements Change {
    public SuspensionChange(String mapping, @Nullable String problem) {
      this(mapping, problem, false);
    }

    @Override
    public Key getKey() {
      return new Key(Kind.SUSPENSION, mapping);
    }

    @Override
    public boolean isDeletion() {
      return problem == null;
    }
  }

  /** An open invitation for {@code peer}. Only the digest of its secret is stored. */
  record InvitationChange(String secretDigest, @Nullable String peer, boolean replacesKey)
      implements Change {
    @Override
    public Key getKey() {
      return new Key(Kind.INVITATION, secretDigest);
    }

    @Override
    public boolean isDeletion() {
      return peer == null;
    }
  }

  /**
   * The outcome of a request that changed nothing. It is in force at no version; it only keeps a
   * delayed attempt of that request from running on a later state.
   */
  record RequestRecord(@Nullable ErrorCode refusalCode, String refusalMessage) implements Change {
    @Override
    public Key getKey() {
      return new Key(Kind.REQUEST, "");
    }

    @Override
    public boolean isDeletion() {
      return true;
    }
  }
}
