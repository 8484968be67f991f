package org.peerquery.postgres.protocol;

/** A column of a result. */
public record Field(String name, PostgresType type) {}
