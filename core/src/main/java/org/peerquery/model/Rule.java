package org.peerquery.model;

/** One branch of an {@code INSERT INTO ... SELECT}, which starts on {@code line} of its mapping. */
public record Rule(int targetTableIndex, Select select, int line) {}
