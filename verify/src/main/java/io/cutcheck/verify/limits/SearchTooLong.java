package io.cutcheck.verify.limits;

/** The checker's search has been given up, since its pace shows that it would not finish. */
public final class SearchTooLong extends CheckerLimitReached {
  public SearchTooLong() {
    super("the checker's search would take too long; verify --budget gives it more");
  }
}
