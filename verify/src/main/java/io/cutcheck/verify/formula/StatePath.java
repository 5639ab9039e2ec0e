package io.cutcheck.verify.formula;

/**
 * A state that is reached through a name. The receiver of a lost message is one beyond the last
 * state of its destination, so no cut has it.
 *
 * @param back how often {@code prev} is applied; -1 for the next state
 */
public record StatePath(Name name, Source source, int back) {
  public enum Source {
    NAME,
    SENDER,
    RECEIVER
  }

  public static StatePath of(Name name) {
    return new StatePath(name, Source.NAME, 0);
  }

  public StatePath shifted(int further) {
    return new StatePath(name, source, back + further);
  }
}
