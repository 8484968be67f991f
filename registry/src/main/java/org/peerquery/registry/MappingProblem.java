package org.peerquery.registry;

/** A mapping into this member that an administrator has suspended, or that has broken rules. */
public record MappingProblem(String mapping, boolean isSuspended, String detail) {}
