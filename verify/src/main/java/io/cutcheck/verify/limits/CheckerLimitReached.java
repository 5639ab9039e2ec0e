package io.cutcheck.verify.limits;

/** The checker would pass one of its limits. This says nothing about the claim. */
public class CheckerLimitReached extends RuntimeException {
  public CheckerLimitReached(String limit) {
    super(limit, null, false, false);
  }
}
