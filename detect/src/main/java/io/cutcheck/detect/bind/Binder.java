package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.formula.Formulas;
import io.cutcheck.query.Expr;
import io.cutcheck.trace.Trace;

/** Turns predicates that fit one run into formulas. They share how the messages are grouped. */
public final class Binder {
  private final Trace trace;
  private MessageGroup messages;

  public Binder(Trace trace) {
    this.trace = trace;
  }

  public Formula bind(Expr predicate, Formulas formulas) {
    if (messages != null && messages.isOvergrown()) {
      messages = null;
    }
    return new Translator(trace, formulas, this::messages).formula(predicate).get();
  }

  private MessageGroup messages() {
    if (messages == null) {
      messages = MessageGroup.allOf(trace);
    }
    return messages;
  }
}
