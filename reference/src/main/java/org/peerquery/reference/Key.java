package org.peerquery.reference;

/**
 * An opaque key, equal only to itself. Each application of a mapping creates its own keys, so no
 * two paths share one.
 */
public final class Key {}
