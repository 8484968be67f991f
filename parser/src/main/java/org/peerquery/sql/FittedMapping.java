package org.peerquery.sql;

import org.jspecify.annotations.Nullable;
import org.peerquery.model.BrokenMapping;
import org.peerquery.model.Mapping;

/**
 * A saved mapping under the current layouts: the rules that fit, and the problem of the others. At
 * least one part is present.
 */
public record FittedMapping(@Nullable Mapping mapping, @Nullable BrokenMapping broken) {}
