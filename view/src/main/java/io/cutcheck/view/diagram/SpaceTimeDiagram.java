package io.cutcheck.view.diagram;

import io.cutcheck.check.Reason;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.LogLines;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Variable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The space-time diagram of one verdict, from which windows of bounded size are cut. It is laid out
 * around the witness, or along the avoiding schedule if the verdict carries one. It takes four
 * bytes an event beside its trace, and is safe to share between threads.
 */
public final class SpaceTimeDiagram {
  private static final int MOST_FOLDED_NAMED = 1024;

  private final Trace trace;
  private final String kind;
  private final int[] cut;
  private final int[] times;
  private final DiagramFocus focus;

  /** The verdict must be one on this trace. */
  public SpaceTimeDiagram(Trace trace, Verdict verdict) {
    this.trace = trace;
    Query query = Queries.parse(verdict.query());
    Optional<Reason> reason = Optional.empty();
    if (verdict.outcome() instanceof Outcome.Held held) {
      kind = "witness";
      cut = held.witness().cut();
      times = LogicalTimes.around(trace, cut);
      reason =
          Reason.in(verdict).or(() -> Optional.of(Reason.of(trace, query, verdict.skew(), cut)));
    } else {
      var schedule =
          verdict.outcome() instanceof Outcome.Avoidable avoidable
              ? avoidable.schedule().orElse(null)
              : null;
      kind = schedule == null ? "run" : "schedule";
      cut = new int[trace.events().processCount()];
      times =
          schedule == null ? LogicalTimes.around(trace, cut) : LogicalTimes.along(trace, schedule);
    }
    focus = new DiagramFocus(trace, query, reason);
  }

  /**
   * The window asked for, narrowed if it would have too many events.
   *
   * @param logs the run's own, read again for the text that a trace does not keep
   * @throws IllegalArgumentException if a lane is no process of the run, or there are too many
   */
  public DiagramWindow window(DiagramWindow.Request request, RunSource logs, Limits limits)
      throws IOException, RejectedRun {
    List<Integer> open = request.lanes().isEmpty() ? focus.lanes() : named(request.lanes());
    TimeAxis columns = new TimeAxis(trace.events(), times, open);
    int wanted = request.at() == null ? opening(open, columns) : request.at();
    int at = Math.clamp(wanted, columns.first(), columns.end());
    int half = Math.clamp(request.columns(), 2, DiagramWindow.MOST_COLUMNS) / 2;
    while (eventsBetween(at - half, at + half, open, columns) > DiagramWindow.MOST_EVENTS) {
      half = half * 7 / 8;
    }
    int from = Math.max(columns.first(), at - half);
    int to = Math.min(columns.end(), at + half);
    try (LogLines lines = LogLines.open(logs, limits)) {
      LaneBuilder reader = new LaneBuilder(trace, cut, focus, columns, lines);
      MessageSelector arrows = new MessageSelector(trace, cut, focus, columns, open);
      List<DiagramWindow.Lane> lanes = new ArrayList<>();
      for (int process : open) {
        lanes.add(reader.lane(process, from, to));
      }
      return new DiagramWindow(
          kind,
          columns.first(),
          columns.end(),
          from,
          to,
          at,
          trace.events().processCount(),
          focus.variables().stream().map(Variable::name).toList(),
          lanes,
          trace.processNames().stream()
              .filter(name -> !open.contains(trace.processNamed(name)))
              .limit(MOST_FOLDED_NAMED)
              .toList(),
          arrows.between(from, to),
          arrows.inFlight(),
          reader.marks());
    }
  }

  private List<Integer> named(List<String> names) {
    if (names.size() > DiagramWindow.MOST_LANES) {
      throw new IllegalArgumentException(
          "a diagram has at most " + DiagramWindow.MOST_LANES + " lanes");
    }
    for (String name : names) {
      if (trace.processNamed(name) < 0) {
        throw new IllegalArgumentException("no process \"%.128s\" in this run".formatted(name));
      }
    }
    return names.stream().distinct().map(trace::processNamed).toList();
  }

  /** The witness, or else the first event that assigns one of the query's variables. */
  private int opening(List<Integer> open, TimeAxis columns) {
    if (kind.equals("witness")) {
      return 0;
    }
    int earliest = columns.end();
    for (Variable variable : focus.variables()) {
      for (int process : open) {
        int at = variable.first(process);
        int end = variable.first(process + 1);
        at += at < end && variable.state(at) == 0 ? 1 : 0;
        if (at < end) {
          Events events = trace.events();
          earliest =
              Math.min(earliest, (int) columns.of(events.event(process, variable.state(at))));
        }
      }
    }
    return earliest == columns.end() ? 0 : earliest + 1;
  }

  private static int eventsBetween(int from, int to, List<Integer> open, TimeAxis columns) {
    return open.stream()
        .mapToInt(process -> columns.stateBefore(process, to) - columns.stateBefore(process, from))
        .sum();
  }
}
