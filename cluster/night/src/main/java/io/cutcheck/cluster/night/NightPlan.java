package io.cutcheck.cluster.night;

import io.cutcheck.generate.Generator;
import io.cutcheck.generate.Recipe;
import io.cutcheck.generate.Shape;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Which runs a night has, and which of them are this machine's share. A run depends only on the
 * seed, its number, the shape and the sizes, so machines need not talk to each other.
 *
 * @param processes the most that a run has, as with {@code events}
 * @param share from 1 to {@code shares}
 */
public record NightPlan(
    String batch,
    long seed,
    int runs,
    int processes,
    int events,
    Shape shape,
    boolean allFullSize,
    int share,
    int shares) {
  /** With fewer, the suite would lack some zones' queries, and so differ between runs. */
  private static final int LEAST_PROCESSES = 4;

  private static final int ONE_FULL_SIZE_IN = 16;
  private static final double PROCESS_SPREAD = 8;
  private static final double EVENT_SPREAD = 100;

  public NightPlan {
    if (runs < 1 || share < 1 || share > shares || processes < LEAST_PROCESSES) {
      throw new IllegalArgumentException(
          "a night needs at least 1 run and "
              + LEAST_PROCESSES
              + " processes, and a share from 1/N to N/N");
    }
    if (shape != Shape.PAYMENTS && shape != Shape.SHARDED) {
      throw new IllegalArgumentException("a night's shape is payments or sharded");
    }
    Recipe.of(seed, processes, events).shaped(shape);
  }

  List<Integer> myRuns() {
    return IntStream.range(0, runs).filter(run -> run % shares == share - 1).boxed().toList();
  }

  String name(int run) {
    return batch + "-" + run;
  }

  /** Uneven sizes are spread evenly over their logarithms, with a few runs of full size. */
  Recipe recipe(int run) {
    SplittableRandom random = new SplittableRandom(new SplittableRandom(seed).nextLong() + run);
    long runSeed = random.nextLong();
    if (allFullSize || random.nextInt(ONE_FULL_SIZE_IN) == 0) {
      return recipe(runSeed, processes, events);
    }
    return recipe(
        runSeed,
        (int) (processes / Math.pow(PROCESS_SPREAD, random.nextDouble())),
        (int) (events / Math.pow(EVENT_SPREAD, random.nextDouble())));
  }

  /** The suite that all the night's runs share. */
  String suite() {
    return Generator.generate(recipe(0, processes, 1)).suite();
  }

  private Recipe recipe(long runSeed, int wantedProcesses, int wantedEvents) {
    int leastProcesses = Math.max(LEAST_PROCESSES, shape.leastProcesses());
    return Recipe.of(
            runSeed,
            Math.max(leastProcesses, wantedProcesses),
            Math.max(shape.leastEvents(), wantedEvents))
        .shaped(shape)
        .compressed(true);
  }
}
