package io.cutcheck.verify.term;

/** A limit on the checker's work, counted in steps so that it ends the same way everywhere. */
public final class Effort {
  private long stepsLeft;

  public Effort(long steps) {
    this.stepsLeft = steps;
  }

  public void spend(long steps) {
    stepsLeft -= steps;
    if (stepsLeft < 0) {
      throw new Spent("the checker's steps ran out");
    }
  }

  /** The checker has reached a limit of its own, which says nothing about the claim. */
  public static final class Spent extends RuntimeException {
    public Spent(String limit) {
      super(limit, null, false, false);
    }
  }
}
