package org.peerquery.storage.snapshot;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.peerquery.model.DaemonThreads;
import org.peerquery.model.MemoryBudget;
import org.slf4j.LoggerFactory;

/**
 * The {@linkplain RowArray arrays} with which a snapshot counts and sorts rows without reading
 * them. Each is built in the background after its first request, and ends with the process.
 * Thread-safe.
 */
public final class RowArrays {
  /** A smaller snapshot reads all its rows in about a second, and keeps no arrays. */
  static final long MIN_ROW_COUNT = 100_000;

  private static final long MAX_TOTAL_BYTES = MemoryBudget.ROW_ARRAYS.getBytes();

  /** Each array counts as at least this, which bounds their number and their files. */
  private static final long MIN_ARRAY_BYTES = MAX_TOTAL_BYTES / 128;

  private record CacheKey(RowArrays owner, RowArray.Key key) {}

  /** A process that counts little never loads this. */
  private static final class Shared {
    static final Executor EXECUTOR = DaemonThreads.createSerialExecutor("row-array");
    static final Cache<CacheKey, RowArray> CACHE =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_TOTAL_BYTES)
            .weigher(
                (CacheKey _, RowArray array) -> (int) Math.max(MIN_ARRAY_BYTES, array.heapBytes()))
            .build();
  }

  private final Snapshot snapshot;
  private final Map<RowArray.Key, FutureTask<?>> builds = new HashMap<>();
  private volatile boolean isUsed;
  private boolean isClosed;

  RowArrays(Snapshot snapshot) {
    this.snapshot = snapshot;
  }

  public long getRowCount(int tableIndex) {
    return snapshot.getMetadata().getTables(tableIndex).getRowCount();
  }

  /** Starts the build of an array that is missing or damaged, and returns null then. */
  public @Nullable RowArray findArray(RowArray.Key key) {
    isUsed = true;
    CacheKey cacheKey = new CacheKey(this, key);
    RowArray array = Shared.CACHE.getIfPresent(cacheKey);
    if (array != null && array.isDamaged()) {
      Shared.CACHE.invalidate(cacheKey);
      array = null;
    }
    if (array == null) {
      startBuild(key);
    }
    return array;
  }

  /** Waits for the builds that any snapshot has started. */
  static void awaitBuilds() {
    CompletableFuture.runAsync(() -> {}, Shared.EXECUTOR).join();
  }

  /**
   * Builds in the calling thread the arrays that {@code previous} has, if the columns are equal.
   */
  void rebuildArrays(RowArrays previous) {
    if (previous.isUsed
        && StoreSchema.hasSameColumns(previous.snapshot.getLayout(), snapshot.getLayout())) {
      isUsed = true;
      previous.listKeys().forEach(each -> buildArray(each.key));
    }
  }

  /** Interrupts the running build, and frees the arrays with their copies of cells. */
  synchronized void dropArrays() {
    isClosed = true;
    builds.values().forEach(build -> build.cancel(true));
    if (isUsed) {
      Shared.CACHE.invalidateAll(listKeys());
    }
  }

  private List<CacheKey> listKeys() {
    return Shared.CACHE.asMap().keySet().stream().filter(key -> key.owner.equals(this)).toList();
  }

  private synchronized void startBuild(RowArray.Key key) {
    FutureTask<?> build = new FutureTask<>(() -> buildArray(key), null);
    if (!isClosed && builds.putIfAbsent(key, build) == null) {
      try {
        Shared.EXECUTOR.execute(build);
      } catch (OutOfMemoryError _) {
        // No thread could start, so the next request repeats this one.
        builds.remove(key);
      }
    }
  }

  private void buildArray(RowArray.Key key) {
    CacheKey cacheKey = new CacheKey(this, key);
    RowArray array = Shared.CACHE.getIfPresent(cacheKey);
    try (StoreConnection connection = array == null ? snapshot.openConnection() : null) {
      if (connection != null) {
        array =
            new RowArrayBuilder(connection, snapshot.getLayout(), key, MAX_TOTAL_BYTES / 4)
                .buildArray(Objects.requireNonNull(snapshot.getFile().getParent()));
      }
    } catch (IOException | SQLException e) {
      LoggerFactory.getLogger(RowArrays.class)
          .debug("Counts read each row of {}, since {} is not built", snapshot.getFile(), key, e);
    }
    synchronized (this) {
      builds.remove(key);
      if (array != null && !isClosed) {
        Shared.CACHE.put(cacheKey, array);
      }
    }
  }
}
