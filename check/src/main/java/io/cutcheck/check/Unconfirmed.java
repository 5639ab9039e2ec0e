package io.cutcheck.check;

import io.cutcheck.query.Question;

/**
 * Thrown when the independent checker refuses the engine's evidence. This is a bug, and never a
 * verdict.
 */
public final class Unconfirmed extends IllegalStateException {
  Unconfirmed(Question question, String method, String fault) {
    super(
        "the independent checker refused the evidence of method \"%s\" for %s: %s"
            .formatted(method, question.query().text(), fault));
  }
}
