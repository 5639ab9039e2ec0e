package io.cutcheck.query.fit;

import io.cutcheck.query.Expr.Domain;
import io.cutcheck.query.Expr.StateRef;
import io.cutcheck.trace.Trace;

/**
 * A name that a clause binds, with what it stands for while its domain is walked. It links to the
 * names outside it, so the innermost one serves as a scope. The empty scope is null.
 */
final class ScopedName {
  /** No particular process, message, key or state: it may be any. */
  static final int OPEN = -1;

  final String name;
  final Domain domain;
  final ScopedName outer;

  /** A process, a message or a key. A state of a history takes its process from the source. */
  int subject = OPEN;

  int state = OPEN;

  private ScopedName(String name, Domain domain, ScopedName outer) {
    this.name = name;
    this.domain = domain;
    this.outer = outer;
  }

  /** Adds the domain's names. For pairs the result is the second, and its outer is the first. */
  static ScopedName enter(Domain domain, ScopedName outer) {
    ScopedName scope = outer;
    for (String name : domain.names()) {
      scope = new ScopedName(name, domain, scope);
    }
    return scope;
  }

  ScopedName find(String wanted) {
    ScopedName bound = this;
    while (!bound.name.equals(wanted)) {
      bound = bound.outer;
    }
    return bound;
  }

  /** The map that a key's name draws from. */
  String map() {
    return RunSchema.mapOf(domain);
  }

  /**
   * A reference that is no {@code prev} and no state of a history, with the scope that it is in.
   */
  record Origin(StateRef reference, ScopedName scope) {
    /** The name that chooses the process, or null for {@code proc("n1")}. */
    ScopedName chooser() {
      return reference.boundName().map(name -> scope.find(name)).orElse(null);
    }
  }

  /** Where the reference gets its process from. */
  static Origin origin(StateRef reference, ScopedName scope) {
    if (reference instanceof StateRef.Previous previous) {
      return origin(previous.state(), scope);
    }
    return reference instanceof StateRef.Bound(String name)
            && scope.find(name).domain instanceof Domain.StateHistory history
        ? origin(history.state(), scope.find(name).outer)
        : new Origin(reference, scope);
  }

  /** The process that the reference now stands for, or {@link #OPEN}. */
  static int process(StateRef reference, ScopedName scope, Trace trace) {
    return switch (reference) {
      case StateRef.Bound(String name) -> {
        ScopedName bound = scope.find(name);
        yield bound.domain instanceof Domain.StateHistory history
            ? process(history.state(), bound.outer, trace)
            : bound.subject;
      }
      case StateRef.Named named -> trace.processNamed(named.process());
      case StateRef.Previous previous -> process(previous.state(), scope, trace);
      case StateRef.Sender _, StateRef.Receiver _ -> {
        int event = event(reference, scope, trace);
        yield event == OPEN ? OPEN : trace.events().processOf(event);
      }
    };
  }

  /** The number of the state that the reference now stands for, or {@link #OPEN}. */
  static int state(StateRef reference, ScopedName scope, Trace trace) {
    return switch (reference) {
      case StateRef.Bound(String name) -> scope.find(name).state;
      case StateRef.Named _ -> OPEN;
      case StateRef.Previous previous -> {
        int later = state(previous.state(), scope, trace);
        yield later > 0 ? later - 1 : later;
      }
      case StateRef.Sender _, StateRef.Receiver _ -> {
        int event = event(reference, scope, trace);
        yield event == OPEN ? OPEN : trace.events().numberOf(event);
      }
    };
  }

  private static int event(StateRef end, ScopedName scope, Trace trace) {
    int message = scope.find(end.boundName().orElseThrow()).subject;
    if (message == OPEN) {
      return OPEN;
    }
    return end instanceof StateRef.Sender
        ? trace.messages().sendEvent(message)
        : trace.messages().receiveEvent(message);
  }
}
