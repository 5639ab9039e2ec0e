package io.cutcheck.detect.join.interval;

/**
 * What a name is bound to at present: a message, a key or a process. A past state is bound to a
 * range of states at once, while a current state takes its range from the bounds of the cut.
 */
public final class NameCursor {
  private final int level;
  private final boolean followsCut;
  private int member;
  private int from;
  private int to;

  /** The level is 0 for a name of the join itself, and one more in each aggregate inside. */
  public NameCursor(int level, boolean followsCut) {
    this.level = level;
    this.followsCut = followsCut;
  }

  public int level() {
    return level;
  }

  boolean followsCut() {
    return followsCut;
  }

  public int member() {
    return member;
  }

  public int from() {
    return from;
  }

  public int to() {
    return to;
  }

  public void moveTo(int newMember) {
    member = newMember;
  }

  public void setRange(int first, int last) {
    from = first;
    to = last;
  }
}
