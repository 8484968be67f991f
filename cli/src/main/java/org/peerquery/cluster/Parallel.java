package org.peerquery.cluster;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs blocking tasks concurrently. */
final class Parallel {
  static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  interface Task<T, R> {
    R runTask(T input) throws IOException, InterruptedException;
  }

  private Parallel() {}

  /**
   * Returns the results in input order. The first failure cancels the other tasks and is thrown.
   */
  static <T, R> List<R> mapAll(List<T> inputs, int threadCount, Task<T, R> task)
      throws IOException {
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      try {
        var completions = new ExecutorCompletionService<R>(executor);
        List<Future<R>> futures =
            inputs.stream().map(input -> completions.submit(() -> task.runTask(input))).toList();
        for (int count = 0; count < futures.size(); count++) {
          completions.take().get();
        }
        return futures.stream().map(Future::resultNow).toList();
      } catch (ExecutionException exception) {
        if (exception.getCause() instanceof RuntimeException unchecked) {
          throw unchecked;
        }
        throw exception.getCause() instanceof IOException checked
            ? checked
            : new IOException(exception.getCause());
      } catch (InterruptedException exception) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException(
            "interrupted while waiting for " + inputs.size() + " tasks");
      } finally {
        executor.shutdownNow();
      }
    }
  }
}
