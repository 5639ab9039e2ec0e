package io.cutcheck.detect.search.levels;

import io.cutcheck.detect.search.Crew;
import io.cutcheck.detect.search.Crew.Checkpoint;
import io.cutcheck.detect.search.Progress;
import io.cutcheck.detect.search.Spill;
import io.cutcheck.detect.search.Workers;
import io.cutcheck.detect.search.ledger.Wire;
import io.cutcheck.detect.search.program.Leanings;
import io.cutcheck.detect.search.program.Program;
import io.cutcheck.detect.search.walk.Interrupts;
import io.cutcheck.detect.search.walk.Schedules;
import io.cutcheck.detect.search.walk.Stepper;
import io.cutcheck.query.Schedule;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Supplier;

/**
 * The search of Cooper and Marzullo (1991), on fewer cuts: harmless moves are made at once, so a
 * level is all false cuts that can be reached with so many risky moves. If a level is empty, every
 * schedule has met a true cut; the last level can only be the greatest cut.
 */
public final class Levels implements Workers.Task {
  private static final int MAX_UNITS_AT_ONCE = 64;
  private static final long MAX_CHECKPOINT_BYTES = 1 << 25;

  private final Program program;
  private final BitSet risky;
  private final int last;
  private final Layout layout;
  private final Expansion expansion;
  private final long budget;
  private Frontiers frontiers;
  private int level;
  private long steps;
  private long cuts;

  public Levels(Program program, long budget) {
    this.program = program;
    this.risky = new Leanings(program).risky();
    this.last = risky.cardinality();
    this.layout = new Layout(program.space());
    this.expansion = new Expansion(program, risky, layout);
    this.budget = budget;
  }

  public sealed interface Result {}

  public record Unavoidable() implements Result {}

  public record Avoided(Supplier<Schedule> schedule) implements Result {}

  /** So many levels were finished, of all, and so many false cuts were on them. */
  public record OutOfBudget(int levels, int allLevels, long cuts) implements Result {}

  @Override
  public byte[] run(byte[] unit) {
    return expansion.run(unit);
  }

  @Override
  public long fingerprint() {
    return ~program.fingerprint();
  }

  public Result search(Crew crew, Spill spill) {
    // A checkpoint has no way back, so a schedule that was found from one is searched again.
    return search(crew, spill, crew.checkpoint(budget))
        .or(() -> search(crew, spill, Optional.empty()))
        .orElseThrow();
  }

  private Optional<Result> search(Crew crew, Spill spill, Optional<byte[]> checkpoint) {
    try (Spill.Shelf shelf = spill.open()) {
      frontiers = new Frontiers(layout, shelf);
      checkpoint.ifPresentOrElse(this::resume, this::start);
      frontiers.advance();
      while (level < last && frontiers.bytes() > 0) {
        if (!expand(crew)) {
          crew.suspend(this::checkpoint);
          return Optional.of(new OutOfBudget(level, last, cuts));
        }
      }
      if (frontiers.bytes() == 0) {
        return Optional.of(new Unavoidable());
      }
      return frontiers.newest() == last ? Optional.of(wayBack()) : Optional.empty();
    }
  }

  private void start() {
    level = 0;
    steps = 0;
    cuts = 0;
    Stepper stepper = new Stepper(program, risky);
    if (stepper.start()) {
      long[] row = new long[layout.rowWords()];
      layout.write(stepper.walker(), new Layout.Origin(0, 0, 0), row);
      frontiers.add(Layout.block(row, row.length));
    }
  }

  /** Goes on to the next level, if the budget pays for all of this one. */
  private boolean expand(Crew crew) {
    int parts = frontiers.parts(frontiers.newest());
    Queue<Supplier<byte[]>> running = new ArrayDeque<>();
    long spent = steps;
    long seen = cuts;
    for (int part = 0, next = 0; part < parts; part++) {
      Interrupts.check();
      crew.passed(this::progress, this::checkpoint);
      for (; next < Math.min(parts, part + MAX_UNITS_AT_ONCE); next++) {
        byte[] unit = Expansion.unit(next, frontiers.block(frontiers.newest(), next));
        running.add(parts == 1 ? () -> run(unit) : crew.submit(unit));
      }
      Expansion.Successors successors = Expansion.Successors.of(running.remove().get());
      if (successors.steps() > budget - spent) {
        return false;
      }
      spent += successors.steps();
      seen += successors.cuts();
      frontiers.add(successors.block());
    }
    frontiers.advance();
    level++;
    steps = spent;
    cuts = seen;
    return true;
  }

  private Result wayBack() {
    int[] lanes = new int[last];
    Layout.Origin origin = new Layout.Origin(0, 0, 0);
    // All rows of the last level are one cut, so they lie in one part.
    while (frontiers.block(last, origin.part()).length == 0) {
      origin = new Layout.Origin(origin.part() + 1, 0, 0);
    }
    for (int back = last; back > 0; back--) {
      origin = layout.origin(Layout.rows(frontiers.block(back, origin.part())), origin.row());
      lanes[back - 1] = origin.lane();
    }
    return new Avoided(() -> Schedules.replay(program, risky, lanes));
  }

  private Progress progress() {
    return new Progress(steps, BigInteger.valueOf(cuts), (double) level / last);
  }

  private Optional<Checkpoint> checkpoint() {
    if (frontiers.bytes() > MAX_CHECKPOINT_BYTES) {
      return Optional.empty();
    }
    Wire wire = new Wire().put(level).put(steps).put(cuts);
    for (int part = 0; part < frontiers.parts(frontiers.newest()); part++) {
      wire.put(frontiers.block(frontiers.newest(), part));
    }
    return Optional.of(new Checkpoint(steps, wire.toBytes()));
  }

  private void resume(byte[] checkpoint) {
    ByteBuffer in = ByteBuffer.wrap(checkpoint);
    level = (int) in.getLong();
    steps = in.getLong();
    cuts = in.getLong();
    while (in.hasRemaining()) {
      frontiers.add(Wire.bytes(in));
    }
  }
}
