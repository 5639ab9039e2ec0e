package io.cutcheck.query.fit;

import io.cutcheck.query.Expr.Domain;
import io.cutcheck.trace.Variable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Looks for processes, states and messages that satisfy some guards, by backtracking, and drops a
 * choice as soon as ranges rule it out. It ignores causality, so it errs only towards "maybe". For
 * guards on one process or one message it is exact: every state, and every message in flight,
 * occurs in some consistent cut.
 */
final class GuardSolver {
  private final Names names;
  private final Estimator estimator;
  private final long lastTerm;
  private final List<Guard> guards;
  private final Map<Binding, Set<String>> reads = new LinkedHashMap<>();
  private final List<Binding> open = new ArrayList<>();

  /** It gives up, and says "maybe", once the estimator has evaluated {@code lastTerm} terms. */
  GuardSolver(List<Guard> guards, Names names, Estimator estimator, long lastTerm) {
    this.names = names;
    this.estimator = estimator;
    this.lastTerm = lastTerm;
    this.guards = guards;
    for (Guard guard : guards) {
      guard
          .reads()
          .forEach(
              (name, read) -> reads.computeIfAbsent(name, _ -> new LinkedHashSet<>()).addAll(read));
    }
  }

  /** Whether the guards may all hold, with the subjects that are already chosen. */
  boolean maySatisfy() {
    open.clear();
    open.addAll(reads.keySet());
    return choose(0);
  }

  /** Chooses every name's subject first, and then every process's state. */
  private boolean choose(int step) {
    boolean certain = true;
    for (Guard guard : guards) {
      Range value = estimator.of(guard.condition(), guard.scope());
      if (value.equals(guard.truth() ? Range.FALSE : Range.TRUE)) {
        return false;
      }
      certain &= value.isExact();
    }
    if ((certain && step >= open.size())
        || step == 2 * open.size()
        || estimator.terms() > lastTerm) {
      return true;
    }
    Binding binding = open.get(step % open.size());
    BooleanSupplier rest = () -> choose(step + 1);
    return step < open.size() ? chooseSubject(binding, rest) : chooseState(binding, rest);
  }

  private boolean chooseSubject(Binding binding, BooleanSupplier rest) {
    if (binding.subject != Binding.OPEN) {
      return rest.getAsBoolean();
    }
    boolean message = binding.domain instanceof Domain.MessageSet;
    int[] processes = names.processes(binding.domain);
    int count = message ? names.trace().messages().count() : processes.length;
    boolean found = false;
    for (int index = 0; index < count && !found; index++) {
      binding.subject = message ? index : processes[index];
      found = !equalsItsPartner(binding) && (rest.getAsBoolean() || estimator.terms() > lastTerm);
    }
    binding.subject = Binding.OPEN;
    return found;
  }

  private boolean equalsItsPartner(Binding binding) {
    for (Binding other : open) {
      if (other != binding && other.domain == binding.domain && other.subject == binding.subject) {
        return true;
      }
    }
    return false;
  }

  private boolean chooseState(Binding binding, BooleanSupplier rest) {
    binding.state = 0;
    boolean found = rest.getAsBoolean();
    for (String name : reads.get(binding)) {
      Variable variable = names.trace().variables().get(name);
      int first = variable == null ? 0 : variable.first(binding.subject);
      int end = variable == null ? 0 : variable.first(binding.subject + 1);
      for (int assignment = first; assignment < end && !found; assignment++) {
        binding.state = variable.state(assignment);
        found = rest.getAsBoolean() || estimator.terms() > lastTerm;
      }
    }
    binding.state = Binding.OPEN;
    return found;
  }
}
