package io.cutcheck.detect.search.walk;

import io.cutcheck.detect.closure.MaximumClosure;
import io.cutcheck.detect.closure.WeightedSum;
import io.cutcheck.detect.search.program.DistanceToTrue;
import io.cutcheck.detect.search.program.MoveEffects;
import io.cutcheck.detect.search.program.Program;
import io.cutcheck.detect.search.space.SearchSpace;
import io.cutcheck.query.meter.Meter;
import java.util.Arrays;
import java.util.Optional;
import java.util.Random;

/**
 * Looks for a true cut where the space is too large to cover. Each round takes the formula as if it
 * were linear, jumps to the heaviest cut under those weights, and anneals from there. The pulls of
 * all rounds add up, so a part that keeps being missed weighs more and more. The program must not
 * be projected.
 */
public final class SimulatedAnnealing {
  private static final long STEPS_PER_EVENT_OF_A_JUMP = 40;
  private static final long STEPS_PER_TRY = 12;
  private static final int LEAST_ROUNDS = 4;
  private static final int MOST_ROUNDS = 12;
  private static final double HEAVIEST_EVENT = 1 << 12;
  private static final double[] TEMPERATURES = {0.05, 0.15, 0.4, 0.1};

  private final Program program;
  private final SearchSpace space;
  private final CutWalker walker;
  private final DistanceToTrue distance;
  private final int[] least;
  private final int[] greatest;
  private final int[] lanes;
  private final Random random = new Random(0);
  private long steps;

  private SimulatedAnnealing(Program program) {
    this.program = program;
    this.space = program.space();
    this.walker = new CutWalker(program);
    this.distance = walker.distance(program);
    this.least = space.least();
    this.greatest = space.greatest();
    this.lanes = program.lanesWithEffects();
  }

  /** A true cut, and the steps that it took to find. */
  public record Found(int[] cut, long steps) {}

  public static Optional<Found> witness(Program program, long budget) {
    SimulatedAnnealing search = new SimulatedAnnealing(program);
    if (!search.run(budget)) {
      return Optional.empty();
    }
    int[] cut = program.space().cutAt(search.walker.positions());
    return Optional.of(new Found(cut, Math.min(budget, search.steps + search.walker.work())));
  }

  private boolean run(long budget) {
    long jumpSteps = STEPS_PER_EVENT_OF_A_JUMP * space.order().openCount() + program.size();
    long rounds = Math.min(MOST_ROUNDS, 2 * budget / (3 * jumpSteps));
    long annealing = (budget - rounds * jumpSteps) / Math.max(LEAST_ROUNDS, rounds + 1);
    double[] pulls = new double[program.nodeCount()];
    // Far from both ends, the values are like those of most cuts.
    walker.reach(space.order().eventAt(space.order().openCount() / 2), true);
    for (int round = 0; round < rounds; round++) {
      if (anneal(annealing, round)) {
        return true;
      }
      distance.addPulls(pulls);
      jump(pulls);
      steps += jumpSteps;
      distance.calibrate();
      // What the jump has missed counts for the next one, even if annealing mends it.
      distance.addPulls(pulls);
    }
    return anneal(annealing, 0);
  }

  private void jump(double[] pulls) {
    MoveEffects effects = program.effects();
    double[] weights = new double[space.moves()];
    for (int move = 0; move < weights.length; move++) {
      for (int effect = effects.first(move); effect < effects.first(move + 1); effect++) {
        weights[move] += pulls[effects.input(effect)] * effects.amount(effect);
      }
    }
    double heaviest = Arrays.stream(weights).map(Math::abs).max().orElse(0);
    if (heaviest > 0 && Double.isFinite(heaviest)) {
      WeightedSum sum = WeightedSum.ofChanges(rounded(weights, heaviest), space.order().events());
      Meter meter = Meter.of(Long.MAX_VALUE, program.safePoint());
      int[] cut = new MaximumClosure(space.order(), sum, meter).maximum().cut();
      for (int process = 0; process < cut.length; process++) {
        walker.place(process, space.order().events().first(process) + cut[process]);
      }
    }
  }

  /** Rounds the running total, so that errors don't pile up over a long run. */
  private static long[] rounded(double[] exact, double heaviest) {
    long[] weights = new long[exact.length];
    double total = 0;
    for (int move = 0; move < weights.length; move++) {
      long before = Math.round(total);
      total += exact[move] / heaviest * HEAVIEST_EVENT;
      weights[move] = Math.round(total) - before;
    }
    return weights;
  }

  private boolean anneal(long budget, int round) {
    long limit = steps + walker.work() + budget;
    double temperature = TEMPERATURES[round % TEMPERATURES.length];
    distance.calibrate();
    double present = distance.get();
    while (!walker.isTrue() && steps + walker.work() < limit) {
      steps += STEPS_PER_TRY + distance.cost();
      walker.forget();
      int lane = lanes[random.nextInt(lanes.length)];
      int reach = random.nextInt(1 << random.nextInt(5));
      boolean forwards = random.nextBoolean();
      int move = forwards ? walker.position(lane) + reach : walker.position(lane) - 1 - reach;
      if (move >= least[lane] && move < greatest[lane]) {
        walker.reach(move, forwards);
        double next = distance.get();
        if (next <= present
            || next - present < -temperature * StrictMath.log(random.nextDouble())) {
          present = next;
        } else {
          walker.undo(0);
        }
      }
    }
    return walker.isTrue();
  }
}
