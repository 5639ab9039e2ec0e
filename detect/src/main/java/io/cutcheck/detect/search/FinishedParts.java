package io.cutcheck.detect.search;

import io.cutcheck.detect.search.levels.LevelSearch;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The parts of one question that a search has found unavoidable, and the steps that each took. They
 * share a checkpoint, so that a question of many short parts does not begin again after a crash.
 * For one thread.
 */
public final class FinishedParts implements AutoCloseable {
  private static final int ENTRY_BYTES = 3 * Long.BYTES;
  private static final int MOST = 1 << 20;

  /** A part's place among those of its question, and its search. */
  private record Part(long place, long fingerprint) {}

  /** It only names the checkpoint, and has no units. */
  private record Ledger() implements Workers.Task {
    private static final long FORMAT = 1;

    @Override
    public byte[] run(byte[] unit) {
      throw new IllegalStateException("the list of finished parts has no units");
    }

    @Override
    public long fingerprint() {
      return FORMAT;
    }

    @Override
    public boolean isWholeQuestion() {
      return false;
    }
  }

  private final Workers workers;
  private final Map<Part, Long> stepsByPart = new LinkedHashMap<>();
  private WorkerSession session;
  private boolean suspended;
  private long places;
  private long stepsTaken;

  FinishedParts(Workers workers) {
    this.workers = workers;
  }

  /** Reads the checkpoint. Until then nothing is noted, so a short question costs no call. */
  void open() {
    if (session != null) {
      return;
    }
    session = workers.openSession(new Ledger());
    // Each part is held against the budget by itself.
    ByteBuffer saved = ByteBuffer.wrap(session.checkpoint(Long.MAX_VALUE).orElse(new byte[0]));
    if (saved.remaining() % ENTRY_BYTES != 0) {
      session.refuseCheckpoint();
      return;
    }
    while (saved.hasRemaining()) {
      stepsByPart.put(new Part(saved.getLong(), saved.getLong()), saved.getLong());
    }
  }

  void next() {
    places++;
  }

  /** What the present part's search takes, if that is known to be unavoidable. */
  Optional<Long> stepsOf(LevelSearch search) {
    return stepsByPart.isEmpty()
        ? Optional.empty()
        : Optional.ofNullable(stepsByPart.get(new Part(places, search.fingerprint())));
  }

  /** The present part is unavoidable. So many steps went before its search. */
  void finish(LevelSearch search, long walked) {
    stepsTaken += walked + search.steps();
    if (stepsTaken > PartSearch.STEPS_ALONE) {
      open();
    }
    if (session != null && stepsByPart.size() < MOST) {
      stepsByPart.put(new Part(places, search.fingerprint()), search.steps());
      session.passed(search::progress, this::checkpoint);
    }
  }

  /** The budget has run out, and a larger one could go on from here. */
  void suspend() {
    if (session != null && !suspended) {
      suspended = true; // Thousands of parts may follow, with no budget left.
      session.suspend(this::checkpoint);
    }
  }

  private Optional<WorkerSession.Checkpoint> checkpoint() {
    ByteBuffer state = ByteBuffer.allocate(ENTRY_BYTES * stepsByPart.size());
    stepsByPart.forEach(
        (part, steps) -> state.putLong(part.place()).putLong(part.fingerprint()).putLong(steps));
    long steps = stepsByPart.values().stream().mapToLong(Long::longValue).sum();
    return Optional.of(new WorkerSession.Checkpoint(steps, state.array()));
  }

  @Override
  public void close() {
    if (session != null) {
      session.close();
    }
  }
}
