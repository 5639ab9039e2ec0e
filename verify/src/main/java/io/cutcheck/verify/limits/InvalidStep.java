package io.cutcheck.verify.limits;

/** A step of a derivation states something about the run that is not so. */
public final class InvalidStep extends RuntimeException {
  public InvalidStep(String message) {
    super(message, null, false, false);
  }
}
