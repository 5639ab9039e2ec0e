package io.cutcheck.detect.search;

import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs the search for a part of a question, such as one binding of a {@code for}. There may be
 * thousands of short ones, and a session on a cluster begins by asking for a checkpoint. So each is
 * first tried on this thread, and only a long one starts again with the workers.
 */
public final class PartSearch implements AutoCloseable {
  static final long STEPS_ALONE = 20_000_000;

  private final Workers workers;
  private final FinishedParts finished;

  /** For all the parts of one question. */
  public PartSearch(Workers workers) {
    this.workers = workers;
    finished = new FinishedParts(workers);
  }

  private record PartWorkers(Workers sessions, Spill spill, Optional<FinishedParts> finishedParts)
      implements Workers {
    @Override
    public WorkerSession openSession(Task task) {
      return sessions.openSession(task);
    }
  }

  private static final class NeedsWorkers extends RuntimeException {}

  private record FirstTry(Workers.Task task) implements WorkerSession {
    @Override
    public Supplier<byte[]> submit(byte[] unit) {
      return () -> task.run(unit);
    }

    @Override
    public void passed(
        Supplier<SearchProgress> progress, Supplier<Optional<Checkpoint>> checkpoint) {
      if (progress.get().steps() > STEPS_ALONE) {
        throw new NeedsWorkers();
      }
    }
  }

  private record PartTask(Workers.Task whole) implements Workers.Task {
    @Override
    public byte[] run(byte[] unit) {
      return whole.run(unit);
    }

    @Override
    public long fingerprint() {
      return whole.fingerprint();
    }

    @Override
    public boolean isWholeQuestion() {
      return false;
    }
  }

  /** The search may charge its budget only when it ends. */
  public <T> T run(Function<Workers, T> search) {
    finished.next();
    Workers alone = FirstTry::new;
    Workers local = task -> workers.openSession(new PartTask(task));
    try {
      return search.apply(new PartWorkers(alone, workers.spill(), Optional.of(finished)));
    } catch (NeedsWorkers _) {
      finished.open();
      return search.apply(new PartWorkers(local, workers.spill(), Optional.of(finished)));
    }
  }

  @Override
  public void close() {
    finished.close();
  }
}
