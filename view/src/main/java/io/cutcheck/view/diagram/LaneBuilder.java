package io.cutcheck.view.diagram;

import io.cutcheck.check.Reason;
import io.cutcheck.trace.LogLine;
import io.cutcheck.trace.LogLines;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Variable;
import io.cutcheck.view.text.Truncation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Builds a window's lanes: the events of each process, with their values and log lines. */
record LaneBuilder(Trace trace, int[] cut, DiagramFocus focus, TimeAxis columns, LogLines lines) {
  private static final int MOST_VARIABLES = 16;
  private static final int LONGEST_LINE = 240;
  private static final int LONGEST_LABEL = 80;

  DiagramWindow.Lane lane(int process, int from, int to) throws IOException, RejectedRun {
    int before = columns.stateBefore(process, from);
    int after = columns.stateBefore(process, to);
    List<Variable> variables = variables(process);
    Map<String, String> values = new LinkedHashMap<>();
    variables.forEach(variable -> values.put(variable.name(), value(variable, process, before)));
    List<DiagramWindow.Event> events = new ArrayList<>();
    if (before < after) {
      for (LogLine line : lines.read(process, before + 1, after)) {
        events.add(event(process, line, variables));
      }
    }
    return new DiagramWindow.Lane(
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

  private DiagramWindow.Event event(int process, LogLine line, List<Variable> variables) {
    int number = line.number();
    Map<String, String> set = new LinkedHashMap<>();
    for (Variable variable : variables) {
      if (variable.valueAt(process, number) != variable.valueAt(process, number - 1)) {
        set.put(variable.name(), value(variable, process, number));
      }
    }
    return new DiagramWindow.Event(
        number,
        (int) columns.of(trace.events().event(process, number)),
        line.line(),
        line.label() == null ? null : Truncation.truncate(line.label(), LONGEST_LABEL),
        Truncation.truncate(line.text(), LONGEST_LINE),
        set);
  }

  private String value(Variable variable, int process, int state) {
    return Reason.spell(trace, variable.valueAt(process, state), variable.type());
  }

  List<DiagramWindow.Mark> marks() throws IOException, RejectedRun {
    List<DiagramWindow.Mark> marks = new ArrayList<>();
    for (int event : focus.events()) {
      int process = trace.events().processOf(event);
      int number = trace.events().numberOf(event);
      for (LogLine line : lines.read(process, number, number)) {
        String text = Truncation.truncate(line.text(), LONGEST_LINE);
        marks.add(
            new DiagramWindow.Mark(
                trace.processNames().get(process), number, columns.of(event), text));
      }
    }
    return marks;
  }
}
