package io.cutcheck.cluster.scheduling;

/**
 * The kinds of work. When several want the cores, each gets time in proportion to its weight. The
 * most urgent is listed first.
 */
public enum WorkClass {
  /** Validating an upload, and its first check. */
  UPLOAD(45),
  /** A single query that someone has asked of a stored run. */
  AD_HOC(2),
  /** A GET that has to compute: proofs, a diagram or a plan. */
  READ(1),
  /** Checking a stored run against another suite. */
  RECHECK(2),
  /** A question from any of the above that has outlasted its {@link TimeLimits#shortPhase}. */
  LONG(6),
  /** Extra threads of a search, here or for a peer. They get only cores that nothing else wants. */
  SPARE(0);

  private final int weight;

  WorkClass(int weight) {
    this.weight = weight;
  }

  int weight() {
    return weight;
  }

  /** Whether a person is probably waiting for it. */
  boolean isInteractive() {
    return this == AD_HOC || this == READ;
  }
}
