package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.Term;

/** Adds up the members of sums over keys as they are bound, so that they need not be kept. */
public interface AddendSink {
  /** Takes a multiple of the value wherever both conditions hold. False if it declines. */
  boolean add(Formula present, Formula guard, Term value, long factor);

  /** The rest plus all that it has taken, at every consistent cut. It then starts again. */
  Term drain(Term rest);
}
