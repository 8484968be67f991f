package org.peerquery.execute;

import java.util.BitSet;
import org.peerquery.model.Row;

/** A row, and the peers that derive it as indexes into the query's {@link Coverage}. */
record SourcedRow(Row row, BitSet sources) {}
