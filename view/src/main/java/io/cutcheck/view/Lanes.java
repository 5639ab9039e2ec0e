package io.cutcheck.view;

import io.cutcheck.check.Reason;
import io.cutcheck.trace.LogLine;
import io.cutcheck.trace.LogLines;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Variable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Puts a window's events together with their values and their log lines. */
record Lanes(Trace trace, int[] cut, Focus focus, Columns columns, LogLines lines) {
  private static final int MOST_VARIABLES = 16;
  private static final int LONGEST_LINE = 240;
  private static final int LONGEST_LABEL = 80;

  Window.Lane lane(int process, int from, int to) throws IOException, RejectedRun {
    int before = columns.stateBefore(process, from);
    int after = columns.stateBefore(process, to);
    List<Variable> variables = variables(process);
    Map<String, String> values = new LinkedHashMap<>();
    variables.forEach(variable -> values.put(variable.name(), value(variable, process, before)));
    List<Window.Event> events = new ArrayList<>();
    if (before < after) {
      for (LogLine line : lines.read(process, before + 1, after)) {
        events.add(event(process, line, variables));
      }
    }
    return new Window.Lane(
        trace.processNames().get(process),
        trace.fileOf(process),
        focus.decides(process),
        cut[process],
        trace.events().countOf(process),
        values,
        events);
  }

  /** Those that the process ever sets, the query's first. */
  private List<Variable> variables(int process) {
    Stream<Variable> others =
        trace.variables().values().stream().filter(one -> one.name().length() <= LONGEST_LABEL);
    return Stream.concat(focus.variables().stream(), others)
        .filter(variable -> variable.first(process) < variable.first(process + 1))
        .distinct()
        .limit(MOST_VARIABLES)
        .toList();
  }

  private Window.Event event(int process, LogLine line, List<Variable> variables) {
    int number = line.number();
    Map<String, String> set = new LinkedHashMap<>();
    for (Variable variable : variables) {
      if (variable.valueAt(process, number) != variable.valueAt(process, number - 1)) {
        set.put(variable.name(), value(variable, process, number));
      }
    }
    return new Window.Event(
        number,
        (int) columns.of(trace.events().event(process, number)),
        line.line(),
        line.label() == null ? null : Words.shortened(line.label(), LONGEST_LABEL),
        Words.shortened(line.text(), LONGEST_LINE),
        set);
  }

  private String value(Variable variable, int process, int state) {
    return Reason.spell(trace, variable.valueAt(process, state), variable.type());
  }

  List<Window.Mark> marks() throws IOException, RejectedRun {
    List<Window.Mark> marks = new ArrayList<>();
    for (int event : focus.events()) {
      int process = trace.events().processOf(event);
      int number = trace.events().numberOf(event);
      for (LogLine line : lines.read(process, number, number)) {
        String text = Words.shortened(line.text(), LONGEST_LINE);
        marks.add(
            new Window.Mark(trace.processNames().get(process), number, columns.of(event), text));
      }
    }
    return marks;
  }
}
