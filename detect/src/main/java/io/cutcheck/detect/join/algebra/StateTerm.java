package io.cutcheck.detect.join.algebra;

/**
 * A state as a query refers to it.
 *
 * @param stepsBack how often {@code prev} is applied
 */
public record StateTerm(BoundName name, Anchor anchor, int stepsBack) {
  /** How the name gives a state. */
  public enum Anchor {
    ITSELF,
    SENDER,
    RECEIVER
  }

  public static StateTerm of(BoundName name) {
    return new StateTerm(name, Anchor.ITSELF, 0);
  }

  StateTerm previous() {
    return new StateTerm(name, anchor, stepsBack + 1);
  }

  /** The state before any {@code prev} is applied. */
  public StateTerm base() {
    return new StateTerm(name, anchor, 0);
  }
}
