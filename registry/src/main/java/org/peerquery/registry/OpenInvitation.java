package org.peerquery.registry;

import java.time.Instant;

/**
 * An invitation that can still be used.
 *
 * @param id derived from its secret; it names the invitation, but cannot be used to join
 */
public record OpenInvitation(
    String id, String peer, String author, boolean replacesKey, Instant expiresAt) {}
