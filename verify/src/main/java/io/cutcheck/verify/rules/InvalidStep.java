package io.cutcheck.verify.rules;

/** A step of a derivation states something about the run that is not so. */
public final class InvalidStep extends RuntimeException {
  InvalidStep(String message) {
    super(message, null, false, false);
  }
}
