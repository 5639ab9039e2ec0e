package io.cutcheck.detect.search;

import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs the search for a part of a question, such as one binding of a {@code for}. There may be
 * thousands of short ones, and a session on a cluster begins by asking for a checkpoint. So each is
 * first tried on this thread, and only a long one starts again with the workers.
 */
public final class PartSearch {
  private static final long STEPS_ALONE = 20_000_000;

  private PartSearch() {}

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
  public static <T> T run(Workers workers, Function<Workers, T> search) {
    Workers alone = FirstTry::new;
    Workers local = task -> workers.openSession(new PartTask(task));
    try {
      return search.apply(alone.spillingTo(workers.spill()));
    } catch (NeedsWorkers _) {
      return search.apply(local.spillingTo(workers.spill()));
    }
  }
}
