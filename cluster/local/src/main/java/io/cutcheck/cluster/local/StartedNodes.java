package io.cutcheck.cluster.local;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The processes that one {@code cluster up} has started. Unless they are kept, they end with it,
 * also if a signal stops it: they have sessions of their own, and cluster.json may not name them.
 */
final class StartedNodes implements AutoCloseable {
  private static final int STOP_SECONDS = 10;

  private final Map<Integer, Process> processes = new HashMap<>();
  private final Thread onSignal = new Thread(this::stopAll);
  private boolean stopped;

  StartedNodes() {
    Runtime.getRuntime().addShutdownHook(onSignal);
  }

  /** Returns its process's id. */
  synchronized long start(int index, LocalNode node) throws IOException {
    requireRunning();
    processes.put(index, node.start());
    return processes.get(index).pid();
  }

  synchronized Map<Integer, Process> byIndex() {
    return Map.copyOf(processes);
  }

  synchronized void keep() throws IOException {
    requireRunning();
    processes.clear();
  }

  @Override
  public void close() {
    stopAll();
    try {
      Runtime.getRuntime().removeShutdownHook(onSignal);
    } catch (IllegalStateException ignored) {
      // The program is ending.
    }
  }

  private void requireRunning() throws IOException {
    if (stopped) {
      throw new IOException("the start was interrupted");
    }
  }

  private synchronized void stopAll() {
    stopped = true;
    processes.values().forEach(Process::destroyForcibly);
    processes
        .values()
        .forEach(it -> it.onExit().completeOnTimeout(it, STOP_SECONDS, TimeUnit.SECONDS).join());
    processes.clear();
  }
}
