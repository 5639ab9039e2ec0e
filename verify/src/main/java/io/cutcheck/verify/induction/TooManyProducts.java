package io.cutcheck.verify.induction;

/** Ends the work on a sum that is far from linear. */
final class TooManyProducts extends RuntimeException {
  TooManyProducts() {
    super(null, null, false, false);
  }
}
