package io.cutcheck.query.fit;

import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.trace.Trace;

/**
 * A bound name, linked to those outside it, with what it stands for while its domain is walked.
 * Outside all aggregates there is none, which is written null.
 */
final class Binding {
  /** No particular process, message or state: it may be any. */
  static final int OPEN = -1;

  final String name;
  final Domain domain;
  final Binding outer;

  /** A process or a message. */
  int subject = OPEN;

  int state = OPEN;

  private Binding(String name, Domain domain, Binding outer) {
    this.name = name;
    this.domain = domain;
    this.outer = outer;
  }

  /** Adds the domain's names. For pairs the result is the second, and its outer is the first. */
  static Binding enter(Domain domain, Binding outer) {
    Binding scope = outer;
    for (String name : Names.boundBy(domain)) {
      scope = new Binding(name, domain, scope);
    }
    return scope;
  }

  Binding find(String wanted) {
    Binding binding = this;
    while (!binding.name.equals(wanted)) {
      binding = binding.outer;
    }
    return binding;
  }

  /** The process that the reference now stands for, or {@link #OPEN}. */
  static int process(StateRef reference, Binding scope, Trace trace) {
    return switch (reference) {
      case StateRef.Bound bound -> scope.find(bound.name()).subject;
      case StateRef.Named named -> trace.processNamed(named.process());
      default -> throw new UnsupportedOperationException("a form of 2.0");
    };
  }
}
