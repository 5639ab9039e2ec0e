package io.cutcheck.previous.simulation;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.ThreadFactory;

/**
 * Threads that can be interrupted in the order in which they were made. An executor that shuts down
 * goes by their identity hashes, which no seed determines.
 */
final class OrderedThreads implements ThreadFactory {
  private final ThreadFactory factory;
  private final Set<Thread> alive = new LinkedHashSet<>();

  OrderedThreads(ThreadFactory factory) {
    this.factory = factory;
  }

  @Override
  public Thread newThread(Runnable work) {
    Thread thread =
        factory.newThread(
            () -> {
              try {
                work.run();
              } finally {
                alive.remove(Thread.currentThread());
              }
            });
    alive.add(thread);
    return thread;
  }

  void interruptAll() {
    alive.forEach(Thread::interrupt);
  }
}
