package io.cutcheck.view.diagram;

import io.cutcheck.check.Checker;
import io.cutcheck.check.Reason;
import io.cutcheck.check.diagnosis.Diagnosis;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.Question;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.meter.SafePoint;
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
 * around a witness or a nearest miss, or along an avoiding schedule. It takes four bytes an event
 * beside its trace, and is safe to share between threads.
 */
public final class SpaceTimeDiagram {
  private static final int MOST_FOLDED_NAMED = 1024;
  private static final int MOST_ADDED_VARIABLES = 8;

  private final Trace trace;
  private final String kind;
  private final int[] cut;
  private final int[] times;
  private final DiagramFocus focus;
  private final EventSelection causes;

  private SpaceTimeDiagram(
      Trace trace, String kind, int[] cut, int[] times, Query query, Optional<Reason> reason) {
    this.trace = trace;
    this.kind = kind;
    this.cut = cut;
    this.times = times;
    this.focus = new DiagramFocus(trace, cut, query, reason);
    this.causes = CausalPaths.of(trace, cut, focus);
  }

  /** The verdict must be the question's, on this trace. */
  public static SpaceTimeDiagram of(Trace logged, Question question, Verdict verdict) {
    Query query = Queries.parse(verdict.expanded()).under(verdict.skew());
    Trace trace =
        verdict.status().isDecided() && !query.additions().derived().isEmpty()
            ? new Checker(logged).on(question.withQuery(query), SafePoint.ON_INTERRUPT).trace()
            : logged;
    Outcome outcome = verdict.outcome();
    if (outcome instanceof Outcome.Measured(String method, long value, Outcome.Witness witness)) {
      query = query.reaching(value);
      outcome = new Outcome.Held(method, witness);
    }
    if (outcome.anyWitness().isPresent()) {
      int[] cut = outcome.anyWitness().get().cut();
      Optional<Reason> reason = Reason.in(verdict);
      if (reason.isEmpty() && !query.judgesSchedules()) {
        reason =
            Optional.of(Reason.of(trace, question.withQuery(query).withSkew(verdict.skew()), cut));
      }
      return new SpaceTimeDiagram(
          trace, "witness", cut, LogicalTimes.around(trace, cut), query, reason);
    }
    int[] start = new int[trace.events().processCount()];
    if (verdict.outcome() instanceof Outcome.Avoidable avoidable
        && avoidable.schedule().isPresent()) {
      int[] steps = LogicalTimes.along(trace, avoidable.schedule().get());
      return new SpaceTimeDiagram(trace, "schedule", start, steps, query, Optional.empty());
    }
    return new SpaceTimeDiagram(
        trace, "run", start, LogicalTimes.around(trace, start), query, Optional.empty());
  }

  /** The diagram around the cut at which the query came closest to holding. */
  public static SpaceTimeDiagram ofNearMiss(Trace trace, Query query, Diagnosis.NearMiss miss) {
    int[] cut = miss.cut().cut();
    return new SpaceTimeDiagram(
        trace, "miss", cut, LogicalTimes.around(trace, cut), query, Optional.of(miss.facts()));
  }

  /**
   * The window asked for, narrowed if it would have too many events.
   *
   * @param logs the run's own, read again for the text that a trace does not keep
   * @throws IllegalArgumentException if the request names what the run does not have, or too much
   */
  public DiagramWindow window(DiagramRequest request, RunSource logs, Limits limits)
      throws IOException, RejectedRun {
    MessageFilter followed = new MessageFilter(trace, request.follow());
    EventSelection selection = request.follow().isBlank() ? causes : followed.transaction();
    List<Integer> open =
        request.lanes().isEmpty() ? focus.lanes(selection) : named(request.lanes());
    EventSelection shown = request.allEvents() ? EventSelection.ALL : selection;
    TimeAxis axis = new TimeAxis(trace.events(), times, open, shown);
    int wanted = request.at() == null ? opening(open, axis, shown) : request.at();
    int at = Math.clamp(wanted, axis.first(), axis.end());
    int half = Math.clamp(request.columns(), 2, DiagramWindow.MOST_COLUMNS) / 2;
    while (eventsBetween(at - half, at + half, open, axis, shown) > DiagramWindow.MOST_EVENTS) {
      half = half * 7 / 8;
    }
    int from = Math.max(axis.first(), at - half);
    int to = Math.min(axis.end(), at + half);
    List<VariableTrack> added = new ArrayList<>(followed.tracks());
    added.addAll(tracks(request.variables()));
    Optional<CausalCone> cone =
        Optional.of(request.event()).filter(it -> !it.isEmpty()).map(this::cone);
    var filter = new MessageFilter(trace, request.messages());
    var messages = new MessageSelector(trace, cut, focus, axis, open, shown);
    try (LogLines lines = LogLines.open(logs, limits)) {
      var bands = new BandBuilder(cut, focus, axis, from, to);
      var builder = new LaneBuilder(trace, bands, shown, added, cone, lines);
      List<DiagramWindow.Lane> lanes = new ArrayList<>();
      for (int process : open) {
        lanes.add(builder.lane(process));
      }
      return new DiagramWindow(
          kind,
          shown.scope(),
          axis.first(),
          axis.end(),
          from,
          to,
          at,
          trace.events().processCount(),
          focus.tracks().stream().map(VariableTrack::name).toList(),
          lanes,
          trace.processNames().stream()
              .filter(name -> !open.contains(trace.processNamed(name)))
              .limit(MOST_FOLDED_NAMED)
              .toList(),
          messages.between(from, to, filter, followed),
          messages.inFlight(),
          builder.marks());
    }
  }

  private CausalCone cone(String event) {
    return new CausalCone(trace, event);
  }

  private List<VariableTrack> tracks(List<String> names) {
    if (names.size() > MOST_ADDED_VARIABLES) {
      throw new IllegalArgumentException("add at most " + MOST_ADDED_VARIABLES + " variables");
    }
    String hint = "no variable or key \"%.128s\" in this run; write NAME, MAP[KEY] or len(MAP)";
    return names.stream()
        .map(
            name ->
                VariableTrack.named(trace, name)
                    .orElseThrow(() -> new IllegalArgumentException(hint.formatted(name))))
        .toList();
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

  /** The cut, or else the first event that assigns one of the query's variables. */
  private int opening(List<Integer> open, TimeAxis axis, EventSelection shown) {
    if (kind.equals("witness") || kind.equals("miss") || !shown.isAll()) {
      return 0;
    }
    int earliest = axis.end();
    for (Variable variable : focus.variables()) {
      for (int process : open) {
        int at = variable.first(process);
        int end = variable.first(process + 1);
        at += at < end && variable.state(at) == 0 ? 1 : 0;
        if (at < end) {
          Events events = trace.events();
          earliest = Math.min(earliest, (int) axis.of(events.event(process, variable.state(at))));
        }
      }
    }
    return earliest == axis.end() ? 0 : earliest + 1;
  }

  private long eventsBetween(
      int from, int to, List<Integer> open, TimeAxis axis, EventSelection shown) {
    return open.stream()
        .flatMapToInt(
            process ->
                shown.between(
                    trace.events(),
                    process,
                    axis.stateBefore(process, from),
                    axis.stateBefore(process, to)))
        .count();
  }
}
