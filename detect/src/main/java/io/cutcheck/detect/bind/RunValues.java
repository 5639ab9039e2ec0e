package io.cutcheck.detect.bind;

import io.cutcheck.detect.formula.StepFunction;
import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.formula.TermFactory;
import io.cutcheck.trace.Strings;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Variable;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.HashMap;
import java.util.Map;

/** A run's variables, strings and names as terms. */
final class RunValues {
  private final Trace trace;
  private final Map<String, Term[]> variables = new HashMap<>();
  private final Map<String, Long> otherStrings = new HashMap<>();
  private final StepFunction.Builder builder = new StepFunction.Builder();
  private final Term.Constant[] names;
  private final Long2IntMap processOfName = new Long2IntOpenHashMap();

  RunValues(Trace trace) {
    this.trace = trace;
    this.names = new Term.Constant[trace.processNames().size()];
    for (int process = 0; process < names.length; process++) {
      names[process] = string(trace.processNames().get(process));
      processOfName.put(names[process].value(), process);
    }
  }

  /** A string that is no value in the run gets a negative code of its own. */
  Term.Constant string(String text) {
    int code = trace.strings().codeOf(text);
    return new Term.Constant(
        code != Strings.ABSENT
            ? code
            : otherStrings.computeIfAbsent(text, _ -> -1L - otherStrings.size()));
  }

  Term name(int process) {
    return names[process];
  }

  /** The process whose name has this code, or -1. */
  int processNamed(long code) {
    return processOfName.getOrDefault(code, -1);
  }

  Term attribute(Attribute attribute, int message) {
    long value = attribute.valueOf(trace, message);
    return attribute.namesProcess() ? names[(int) value] : new Term.Constant(value);
  }

  Term variable(String name, int process) {
    Variable variable = trace.variables().get(name);
    if (variable == null) {
      return TermFactory.ZERO;
    }
    Term[] known = variables.computeIfAbsent(name, _ -> new Term[names.length]);
    if (known[process] == null) {
      known[process] = TermFactory.of(stepsOf(variable, process));
    }
    return known[process];
  }

  private StepFunction stepsOf(Variable variable, int process) {
    int end = variable.first(process + 1);
    builder.start(process, end - variable.first(process));
    for (int assignment = variable.first(process); assignment < end; assignment++) {
      builder.set(variable.state(assignment), variable.value(assignment));
    }
    return builder.build();
  }
}
