package org.peerquery.transport;

import org.peerquery.model.Deadline;

/**
 * A received request or one-way message.
 *
 * @param sender the name in the sender's certificate; the address book confirms it, except in a
 *     join handler
 * @param senderFingerprint the fingerprint of the key that the sender proved it holds
 * @param deadline cancelled when the sender cancels a request or its connection closes
 */
@SuppressWarnings("ArrayRecordComponent") // The payload is handed over, never compared.
public record Message(String sender, String senderFingerprint, byte[] payload, Deadline deadline) {}
