package io.cutcheck.detect.search.walk;

import io.cutcheck.detect.search.program.DistanceToTrue;
import io.cutcheck.detect.search.program.Monotonicity;
import io.cutcheck.detect.search.program.Program;
import io.cutcheck.detect.search.space.Fingerprint;
import io.cutcheck.query.Schedule;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Looks for a schedule that avoids a formula, where plain {@link GreedyScheduler} has got stuck. It
 * goes level by level, but keeps only the few cuts that are furthest from true. When all of them
 * run into dead ends, it goes back some way and keeps more. Cuts are dropped, so failure proves
 * nothing.
 */
public final class BeamSearch {
  private static final int STEPS_PER_SUCCESSOR = 32;
  private static final int MOST_POSITIONS_KEPT = 1 << 22;
  private static final int LEAST_LEVELS_PER_STAGE = 16;
  private static final Comparator<Cut> BEST_FIRST =
      Comparator.comparingDouble((Cut cut) -> -cut.distance).thenComparingLong(Cut::hash);

  /** The lanes stepped so far, last first. */
  private record Way(Way before, int lane) {}

  private record Cut(int[] positions, Way way, double distance, long hash) {}

  private final FalseCutWalker stepper;
  private final CutWalker walker;
  private final DistanceToTrue distance;
  private final int lanes;
  private final long budget;
  private long steps;

  private BeamSearch(Program program, BitSet risky, long budget) {
    this.stepper = new FalseCutWalker(program, risky);
    this.walker = stepper.walker();
    this.distance = walker.distance(program);
    this.lanes = program.space().lanes();
    this.budget = budget;
  }

  public static Optional<Supplier<Schedule>> avoid(Program program, long budget) {
    BitSet risky = new Monotonicity(program).risky();
    return new BeamSearch(program, risky, budget)
        .run(risky.cardinality())
        .map(lanes -> () -> FalseCutWalker.replay(program, risky, lanes));
  }

  private Optional<int[]> run(int levels) {
    boolean tooLong = (long) levels * lanes * STEPS_PER_SUCCESSOR > 2 * budget;
    if (tooLong || !stepper.start()) {
      return Optional.empty();
    }
    int stage = Math.max(LEAST_LEVELS_PER_STAGE, lanes);
    int mostFailures = 31 - Integer.numberOfLeadingZeros(MOST_POSITIONS_KEPT / lanes / lanes + 1);
    List<Cut> bestAtStage = new ArrayList<>();
    List<Cut> beam = List.of(new Cut(walker.positions(), null, 0, 0));
    int stuckAt = 0;
    int failures = 0;
    for (int index = 0; (long) index * stage < levels; index++) {
      bestAtStage.add(beam.getFirst());
      failures = index > stuckAt + 1 ? failures / 2 : failures;
      int count = Math.min(stage, levels - index * stage);
      beam = advance(beam, count, failures);
      if (isSpent() || beam.isEmpty() && ++failures > mostFailures) {
        return Optional.empty();
      }
      if (beam.isEmpty()) {
        stuckAt = Math.max(stuckAt, index);
        int kept = Math.max(0, index - (1 << failures / 3));
        beam = List.of(bestAtStage.get(kept));
        bestAtStage.subList(kept, bestAtStage.size()).clear();
        index = kept - 1;
      }
    }
    int[] stepped = new int[levels];
    for (Way way = beam.getFirst().way(); way != null; way = way.before()) {
      stepped[--levels] = way.lane();
    }
    return Optional.of(stepped);
  }

  private List<Cut> advance(List<Cut> beam, int levels, int doublings) {
    for (int level = 0; level < levels && !beam.isEmpty(); level++) {
      beam = successors(beam, 1 << doublings);
    }
    return beam;
  }

  private List<Cut> successors(List<Cut> beam, int width) {
    List<Cut> next = new ArrayList<>();
    LongOpenHashSet seen = new LongOpenHashSet();
    for (int index = 0; index < beam.size() && !isSpent(); index++) {
      Cut cut = beam.get(index);
      walker.jumpTo(lane -> cut.positions()[lane]);
      steps += lanes;
      for (int lane = 0; lane < lanes; lane++) {
        if (stepper.step(lane)) {
          steps += STEPS_PER_SUCCESSOR + lanes + distance.cost();
          int[] positions = walker.positions();
          long hash = hash(positions);
          if (seen.add(hash)) {
            next.add(new Cut(positions, new Way(cut.way(), lane), distance.get(), hash));
          }
          walker.undo(0);
        }
      }
    }
    next.sort(BEST_FIRST);
    return next.subList(0, Math.min(width, next.size()));
  }

  private boolean isSpent() {
    return steps + walker.work() > budget;
  }

  private static long hash(int[] positions) {
    Fingerprint hash = new Fingerprint();
    for (int position : positions) {
      hash.add(position);
    }
    return hash.value();
  }
}
