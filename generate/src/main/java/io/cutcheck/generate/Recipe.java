package io.cutcheck.generate;

import java.util.Optional;

/**
 * Everything that a generated run depends on: one recipe always gives the same logs.
 *
 * @param cuts for {@link Shape#HOT}, about how many consistent cuts the run should have
 * @param needle for {@link Shape#HOT}, whether its queries hold, at one cut; for a service, whether
 *     a bug is planted
 * @param keys for a service, how many its clients choose among
 * @param damage a fault to add, in a few extra lines, so that the run is rejected
 */
public record Recipe(
    long seed,
    int processes,
    int events,
    Shape shape,
    boolean compress,
    long cuts,
    boolean needle,
    int keys,
    Optional<Damage> damage) {
  public static final int MOST_PROCESSES = 4_096;
  public static final int MOST_EVENTS = 20_000_000;
  public static final long DEFAULT_CUTS = 10_000_000;
  public static final int DEFAULT_KEYS = 10_000;
  public static final long MOST_CUTS = 1_000_000_000_000_000L;

  /** Runs up to this size are left as plain text unless the recipe says otherwise. */
  public static final int MOST_PLAIN_EVENTS = 100_000;

  public Recipe {
    require("processes", processes, shape.leastProcesses(), MOST_PROCESSES);
    require("events", events, shape.leastEvents(), MOST_EVENTS);
    require("cuts", cuts, 1, MOST_CUTS);
    require("keys", keys, 1, MOST_EVENTS);
  }

  /** A payment cluster's run. */
  public static Recipe of(long seed, int processes, int events) {
    return new Recipe(
        seed,
        processes,
        events,
        Shape.PAYMENTS,
        events > MOST_PLAIN_EVENTS,
        DEFAULT_CUTS,
        false,
        DEFAULT_KEYS,
        Optional.empty());
  }

  public Recipe shaped(Shape shape) {
    return new Recipe(seed, processes, events, shape, compress, cuts, needle, keys, damage);
  }

  public Recipe hot(long cuts, boolean needle) {
    return new Recipe(seed, processes, events, Shape.HOT, compress, cuts, needle, keys, damage);
  }

  public Recipe service(Shape shape, int keys, boolean withBug) {
    return new Recipe(seed, processes, events, shape, compress, cuts, withBug, keys, damage);
  }

  public Recipe compressed(boolean compress) {
    return new Recipe(seed, processes, events, shape, compress, cuts, needle, keys, damage);
  }

  public Recipe broken(Damage damage) {
    return new Recipe(
        seed, processes, events, shape, compress, cuts, needle, keys, Optional.of(damage));
  }

  private static void require(String what, long value, long least, long most) {
    if (value < least || value > most) {
      throw new IllegalArgumentException(
          "%s must be from %,d to %,d, not %,d".formatted(what, least, most, value));
    }
  }
}
