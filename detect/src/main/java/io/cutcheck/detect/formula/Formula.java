package io.cutcheck.detect.formula;

import io.cutcheck.query.Relation;
import java.util.List;

/** Something that is true or false at each cut. Parts may be shared, so this is a graph. */
public sealed interface Formula {
  Formula TRUE = new Truth(true);
  Formula FALSE = new Truth(false);

  record Truth(boolean value) implements Formula {}

  /** Any condition on one process, however it was written: true where {@code holds} is 1. */
  record Local(StepFunction holds) implements Formula {}

  /** Each side fits 64 bits at every cut; their difference may not. */
  record Compare(Relation relation, Term left, Term right) implements Formula {}

  record All(List<Formula> parts) implements Formula {}

  record Any(List<Formula> parts) implements Formula {}
}
