package org.peerquery.record;

import com.google.protobuf.ByteString;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.peerquery.model.Layout;
import org.peerquery.wire.Messages;

/**
 * Numbers the joins and columns that queries have read around the anchor rows of one layout. A
 * <i>shape</i> is a bit set of those numbers, and says what a fetched record includes.
 *
 * <p>A fetch includes what earlier ones needed, so that its records also serve the queries of other
 * askers. Thread-safe.
 */
public final class RecordSchema {
  private static final int MAX_CACHED_REQUEST_COUNT = 32;
  private static final int FIRST_TESTED_PATH_ID = 1 << 30;

  private record RequestKey(Locator.Structure locator, BitSet shape) {}

  private final Layout layout;
  private final long layoutFingerprint;

  /** By table, the number of its first column. The paths' numbers follow those of all columns. */
  private final int[] firstColumnIds;

  private final Map<JoinPath.Step, JoinPath> pathsByStep = new HashMap<>();

  /** Their constants can be a query's parameters, so each is kept only while it is in use. */
  private final Map<JoinPath.Step, WeakReference<JoinPath>> testedPathsByStep = new WeakHashMap<>();

  private int testedPathCount;

  /** Those without tests, which alone are part of shapes. */
  private final List<JoinPath> paths = new ArrayList<>();

  private final Map<Integer, BitSet> sharedShapes = new HashMap<>();
  private final LinkedHashMap<RequestKey, RecordQuery> queries =
      new LinkedHashMap<>(4, 0.75f, true);

  private final LinkedHashMap<ByteString, RecordQueryCodec.Decoded> adoptedQueries =
      new LinkedHashMap<>(4, 0.75f, true);

  public RecordSchema(Layout layout, long layoutFingerprint) {
    this.layout = layout;
    this.layoutFingerprint = layoutFingerprint;
    firstColumnIds = new int[layout.tables().size() + 1];
    for (int table = 0; table < layout.tables().size(); table++) {
      firstColumnIds[table + 1] = firstColumnIds[table] + getColumnCount(table);
    }
  }

  Layout getLayout() {
    return layout;
  }

  long getLayoutFingerprint() {
    return layoutFingerprint;
  }

  /** Counts the published columns and the record column that follows them. */
  int getColumnCount(int tableIndex) {
    return layout.tables().get(tableIndex).columns().size() + 1;
  }

  int getColumnId(int tableIndex, int column) {
    return firstColumnIds[tableIndex] + column;
  }

  synchronized JoinPath internPath(JoinPath.Step step) {
    WeakReference<JoinPath> tested = testedPathsByStep.get(step);
    JoinPath path = tested == null ? pathsByStep.get(step) : tested.get();
    if (path == null) {
      JoinPath parent = step.parent();
      var untested =
          new JoinPath.Step(
              parent == null ? null : parent.getUntestedPath(),
              step.tableIndex(),
              step.equalities(),
              Map.of());
      if (untested.equals(step)) {
        path = new JoinPath(this, getFirstPathId() + paths.size(), step, null);
        paths.add(path);
        pathsByStep.put(step, path);
      } else {
        int id = FIRST_TESTED_PATH_ID + Math.floorMod(testedPathCount++, FIRST_TESTED_PATH_ID);
        path = new JoinPath(this, id, step, internPath(untested));
        // The key must be the instance that the path holds.
        testedPathsByStep.remove(step);
        testedPathsByStep.put(step, new WeakReference<>(path));
      }
    }
    return path;
  }

  /** Returns the query for the records of {@code locator}, with at least {@code neededShape}. */
  synchronized RecordQuery createQuery(Locator.Structure locator, BitSet neededShape) {
    BitSet shape = (BitSet) neededShape.clone();
    shape.or(getSharedShape(locator));
    RequestKey key = new RequestKey(locator, shape);
    RecordQuery query = queries.get(key);
    if (query == null) {
      shareShape(locator, shape);
      query = new RecordQuery(this, locator, shape, listPaths(shape));
      queries.put(key, query);
    }
    if (queries.size() > MAX_CACHED_REQUEST_COUNT) {
      queries.pollFirstEntry();
    }
    return query;
  }

  /** Decodes another coordinator's query. Later fetches include its shape, and so serve both. */
  synchronized RecordQueryCodec.Decoded adoptQuery(ByteString encoded) {
    RecordQueryCodec.Decoded query = adoptedQueries.get(encoded);
    if (query == null) {
      query = RecordQueryCodec.decodeQuery(encoded, this);
      shareShape(query.structure(), query.shape());
      // The parsed bytes would retain the whole payload.
      adoptedQueries.put(Messages.wrapBytes(encoded.toByteArray()), query);
      if (adoptedQueries.size() > MAX_CACHED_REQUEST_COUNT) {
        adoptedQueries.pollFirstEntry();
      }
    }
    return query;
  }

  /**
   * Lists a scan for each table that has one of {@code columnIds}. It reads the columns of {@code
   * neededShape} and of all earlier fetches.
   */
  synchronized List<TableScan> listScans(BitSet columnIds, BitSet neededShape) {
    BitSet shape = (BitSet) neededShape.clone();
    sharedShapes.values().forEach(shape::or);
    List<TableScan> scans = new ArrayList<>();
    for (int table = 0; table < layout.tables().size(); table++) {
      int nextId = columnIds.nextSetBit(firstColumnIds[table]);
      if (nextId >= 0 && nextId < firstColumnIds[table + 1]) {
        scans.add(
            new TableScan(
                this, table, shape.get(firstColumnIds[table], firstColumnIds[table + 1])));
      }
    }
    return scans;
  }

  private BitSet getSharedShape(Locator.Structure locator) {
    return sharedShapes.computeIfAbsent(locator.anchor().getAnchorTable(), _ -> new BitSet());
  }

  private void shareShape(Locator.Structure locator, BitSet shape) {
    BitSet shared = getSharedShape(locator);
    shared.or(shape);
    listPaths(shape).stream()
        .filter(JoinPath::repeatsTable)
        .forEach(path -> shared.clear(path.getId()));
  }

  synchronized List<JoinPath> listPaths(BitSet shape) {
    return shape.stream()
        .filter(id -> id >= getFirstPathId())
        .mapToObj(id -> paths.get(id - getFirstPathId()))
        .toList();
  }

  int getFirstPathId() {
    return firstColumnIds[firstColumnIds.length - 1];
  }
}
