package io.cutcheck.detect.search;

import java.util.Optional;

/** Runs the units of searches, on threads of this process or on other machines. */
public interface Workers {
  /**
   * Runs the units of one search: a pure function, safe to call from many threads. Any machine that
   * puts the same question to the same run gets the same function.
   */
  interface Task {
    byte[] run(byte[] unit);

    /** A hash of what is searched, by which two machines can tell that they agree on it. */
    long fingerprint();

    /** Another machine knows only the question, and so can't help with a part of it. */
    default boolean isWholeQuestion() {
      return true;
    }
  }

  WorkerSession openSession(Task task);

  default Spill spill() {
    return Spill.inMemory();
  }

  /** Empty unless the search is for a part of a question. */
  default Optional<FinishedParts> finishedParts() {
    return Optional.empty();
  }

  /** Each unit runs on the searching thread, when its outcome is wanted. */
  static Workers inline() {
    return task -> unit -> () -> task.run(unit);
  }

  /** So many threads, shared by all searches. They end by themselves when there is no work. */
  static Workers threads(int count) {
    return count == 1 ? inline() : new ThreadWorkers(count);
  }

  default Workers spillingTo(Spill spill) {
    Workers workers = this;
    return new Workers() {
      @Override
      public WorkerSession openSession(Task task) {
        return workers.openSession(task);
      }

      @Override
      public int ownThreads() {
        return workers.ownThreads();
      }

      @Override
      public Spill spill() {
        return spill;
      }
    };
  }

  /** How many threads of this machine a question may use as it likes. */
  default int ownThreads() {
    return 1;
  }
}
