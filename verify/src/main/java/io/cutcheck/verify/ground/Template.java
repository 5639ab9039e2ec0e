package io.cutcheck.verify.ground;

import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Part;
import java.util.function.Consumer;

/** A formula that is ready to be written out, for the members that its names stand for just now. */
interface Template {
  GroundTerm term();

  /** Passes on parts that add up to the term times the factor. A sum need not be made for that. */
  default void addTo(long factor, Consumer<Part> addends) {
    addends.accept(new Part(factor, term()));
  }
}
