package io.cutcheck.cluster.scheduling;

import io.cutcheck.query.meter.SafePoint;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;

/** What a node's heavy work runs on. Tests replace it with one that spends virtual time. */
public interface Processor {
  Processor SYSTEM = new SystemProcessor(0);

  /**
   * For a process that serves nobody. Its usual work has the priority of its other threads, or on
   * one core the compiler would have three quarters of a first check's time.
   */
  Processor DEDICATED = new SystemProcessor(WorkerThread.NICENESS);

  /**
   * Runs the work at once, on another thread.
   *
   * @param niceness how much lower its priority is than that of the node's other threads
   */
  void start(Runnable work, int niceness);

  /** The safe point of one thread that works under this permit. */
  SafePoint safePoint(Permit permit);

  /** How much work a trace of this size is, in MiB: about 200 for a full run. */
  long cost(long traceBytes);

  /** How much computing this process has really been given so far. */
  Duration timeGiven();

  /**
   * Tells any thread how many nanoseconds of computing the calling one has been given. Empty where
   * the system does not say.
   */
  default Optional<LongSupplier> clockOfThisThread() {
    return Optional.empty();
  }

  /** How much of each core has so far gone to all else in this process, such as copying files. */
  Duration timeServing();
}
