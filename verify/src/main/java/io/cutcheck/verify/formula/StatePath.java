package io.cutcheck.verify.formula;

/**
 * A state that is reached through a name. The receiver of a lost message is one beyond the last
 * state of its destination, so no cut has it.
 *
 * @param back how often {@code prev} is applied
 */
public record StatePath(Name name, Source source, int back) {
  public enum Source {
    NAME,
    /** The first state of the range that the name is bound to. */
    RANGE_START,
    /** The state after its last, which may be one beyond the log. */
    RANGE_END,
    SENDER,
    RECEIVER
  }

  public static StatePath of(Name name) {
    return new StatePath(name, Source.NAME, 0);
  }

  public StatePath previous() {
    return new StatePath(name, source, back + 1);
  }
}
