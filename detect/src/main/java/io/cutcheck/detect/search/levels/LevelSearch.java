package io.cutcheck.detect.search.levels;

import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.detect.search.SearchProgress;
import io.cutcheck.detect.search.Spill;
import io.cutcheck.detect.search.WorkerSession;
import io.cutcheck.detect.search.WorkerSession.Checkpoint;
import io.cutcheck.detect.search.Workers;
import io.cutcheck.detect.search.ledger.WireWriter;
import io.cutcheck.detect.search.levels.LevelExpander.Successors;
import io.cutcheck.detect.search.program.Monotonicity;
import io.cutcheck.detect.search.program.Program;
import io.cutcheck.detect.search.walk.FalseCutWalker;
import io.cutcheck.query.Schedule;
import java.math.BigInteger;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Supplier;

/**
 * The search of Cooper and Marzullo (1991), on fewer cuts: harmless moves are made at once, so a
 * level is all false cuts that can be reached with so many risky moves. If a level is empty, every
 * schedule has met a true cut; the last level can only be the greatest cut.
 */
public final class LevelSearch implements Workers.Task {
  /** Of units and checkpoints. */
  private static final long FORMAT = 1;

  private static final int MAX_UNITS_AT_ONCE = 128;
  private static final long MAX_BYTES_AT_ONCE = 1 << 25;
  private static final long MAX_CHECKPOINT_BYTES = 1 << 25;

  private final Program program;
  private final BitSet risky;
  private final int last;
  private final CutEncoding layout;
  private final LevelExpander expansion;
  private final long budget;
  private LevelStore frontiers;
  private int level;
  private long steps;
  private long cuts;
  private long largestOutcome;

  public LevelSearch(Program program, long budget) {
    this.program = program;
    this.risky = new Monotonicity(program).risky();
    this.last = risky.cardinality();
    this.layout = new CutEncoding(program.space());
    this.expansion = new LevelExpander(program, risky, layout);
    this.budget = budget;
  }

  public sealed interface Result {}

  public record Unavoidable() implements Result {}

  public record Avoided(Supplier<Schedule> schedule) implements Result {}

  /**
   * So many levels were finished, of all, and so many false cuts were on them.
   *
   * @param isTooWide whether the next is beyond the limit on memory, and so beyond any budget
   */
  public record Stopped(int levels, int allLevels, long cuts, boolean isTooWide)
      implements Result {}

  /** A part that is being expanded, and about how much of the heap it takes until that is used. */
  private record Unit(Supplier<Successors> outcome, long bytes) {}

  @Override
  public byte[] run(byte[] unit) {
    return expansion.run(LevelPart.of(unit, layout.words())).toBytes();
  }

  @Override
  public long fingerprint() {
    return ~program.fingerprint() + FORMAT;
  }

  public Result search(WorkerSession session, Spill spill) {
    Optional<byte[]> checkpoint = session.checkpoint(budget);
    if (checkpoint.isPresent() && !isReadable(checkpoint.get())) {
      session.refuseCheckpoint();
      checkpoint = Optional.empty();
    }
    // A checkpoint has no way back, so a schedule that was found from one is searched again.
    return search(session, spill, checkpoint)
        .or(() -> search(session, spill, Optional.empty()))
        .orElseThrow();
  }

  private Optional<Result> search(WorkerSession session, Spill spill, Optional<byte[]> checkpoint) {
    try (Spill.Shelf shelf = spill.open()) {
      frontiers = new LevelStore(layout.lanes(), layout.words(), shelf);
      checkpoint.ifPresentOrElse(this::resume, this::start);
      frontiers.advance();
      while (level < last && frontiers.bytes() > 0) {
        if (!expand(session)) {
          session.suspend(this::checkpoint);
          return Optional.of(new Stopped(level, last, cuts, isTooWide()));
        }
      }
      if (frontiers.bytes() == 0) {
        return Optional.of(new Unavoidable());
      }
      return frontiers.newest() == last ? Optional.of(wayBack()) : Optional.empty();
    }
  }

  public long steps() {
    return steps;
  }

  private void start() {
    level = 0;
    steps = 0;
    cuts = 0;
    FalseCutWalker stepper = new FalseCutWalker(program, risky);
    if (stepper.start()) {
      CutRows rows = new CutRows(layout.words());
      rows.add(layout.write(stepper.walker(), new long[layout.words()]));
      PackedCuts.pack(rows).forEach(frontiers::add);
    }
  }

  /** Goes on to the next level, if the budget pays for all of this one, and it fits. */
  private boolean expand(WorkerSession session) {
    Iterator<LevelPart> parts = frontiers.parts();
    Queue<Unit> running = new ArrayDeque<>();
    long bytesOut = 0;
    long spent = steps;
    long seen = cuts;
    while (parts.hasNext() || !running.isEmpty()) {
      program.safePoint().reach();
      session.passed(this::progress, this::checkpoint);
      while (parts.hasNext()
          && running.size() < MAX_UNITS_AT_ONCE
          && bytesOut < MAX_BYTES_AT_ONCE) {
        LevelPart part = parts.next();
        boolean alone = running.isEmpty() && !parts.hasNext();
        long bytes = part.bytes() + largestOutcome;
        running.add(new Unit(alone ? () -> expansion.run(part) : submit(session, part), bytes));
        bytesOut += bytes;
      }
      bytesOut -= running.element().bytes();
      Successors successors = running.remove().outcome().get();
      largestOutcome = Math.max(largestOutcome, successors.bytes());
      if (successors.steps() > budget - spent) {
        return false;
      }
      spent += successors.steps();
      seen += successors.cuts();
      successors.chunks().forEach(frontiers::add);
      if (isTooWide()) {
        return false;
      }
    }
    frontiers.advance();
    level++;
    steps = spent;
    cuts = seen;
    return true;
  }

  private boolean isTooWide() {
    return frontiers.indexBytes() > EngineLimits.FRONTIER_INDEX_BYTES;
  }

  private Supplier<Successors> submit(WorkerSession session, LevelPart part) {
    Supplier<byte[]> outcome = session.submit(part.toBytes());
    return () -> Successors.of(outcome.get(), layout.words());
  }

  private Result wayBack() {
    int[] lanes = new PathRecovery(frontiers, layout, new FalseCutWalker(program, risky)).lanes();
    return new Avoided(() -> FalseCutWalker.replay(program, risky, lanes));
  }

  public SearchProgress progress() {
    return new SearchProgress(steps, BigInteger.valueOf(cuts), (double) level / last);
  }

  private Optional<Checkpoint> checkpoint() {
    if (frontiers.bytes() > MAX_CHECKPOINT_BYTES) {
      return Optional.empty();
    }
    WireWriter wire = new WireWriter().put(level).put(steps).put(cuts);
    frontiers.chunks(frontiers.newest()).forEach(chunk -> wire.put(chunk.bytes()));
    return Optional.of(new Checkpoint(steps, wire.toBytes()));
  }

  /** One without a cut would say that every schedule has met a true one, and none is ever saved. */
  private boolean isReadable(byte[] checkpoint) {
    try {
      ByteBuffer in = ByteBuffer.wrap(checkpoint);
      long itsLevel = in.getLong();
      long itsSteps = in.getLong();
      long itsCuts = in.getLong();
      List<PackedCuts> chunks = PackedCuts.readAll(in, layout.words());
      return itsLevel >= 0
          && itsLevel < last
          && itsSteps >= 0
          && itsCuts >= 0
          && !chunks.isEmpty()
          && chunks.stream().allMatch(PackedCuts::isWhole);
    } catch (IllegalArgumentException | BufferUnderflowException _) {
      return false;
    }
  }

  private void resume(byte[] checkpoint) {
    ByteBuffer in = ByteBuffer.wrap(checkpoint);
    level = (int) in.getLong();
    steps = in.getLong();
    cuts = in.getLong();
    PackedCuts.readAll(in, layout.words()).forEach(frontiers::add);
  }
}
