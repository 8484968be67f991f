package org.peerquery.logic;

import java.util.List;
import org.peerquery.model.MappingPath;

/** A subquery, the peer that evaluates it, and the path that led to each of its goals. */
public record PeerSubquery(String peer, EncodedSubquery subquery, List<MappingPath> paths) {}
