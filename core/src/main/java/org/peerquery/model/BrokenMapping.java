package org.peerquery.model;

/** A saved mapping that no longer fits the layout of its source or its target. */
public record BrokenMapping(String name, String source, String target, String problem) {}
