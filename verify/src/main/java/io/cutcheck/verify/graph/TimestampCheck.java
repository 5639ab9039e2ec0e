package io.cutcheck.verify.graph;

import io.cutcheck.query.Tabular;
import io.cutcheck.trace.TimestampRanks;
import io.cutcheck.verify.history.Invocation;
import io.cutcheck.verify.history.Semantics;
import io.cutcheck.verify.run.Run;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Replays a proof's order of each key, and holds it against the timestamps. Sorting the events by
 * their processes' last timestamps, and then by number, gives a schedule that every skew allows, if
 * no log and no message goes back in that order. An order is a linearization there if each call in
 * it comes before its own answer and all later ones. At a skew of 0, it is one in every schedule if
 * their own timestamps differ that way.
 */
public final class TimestampCheck {
  private static final int STEPS_PER_OPERATION = 20;

  private final Tabular.NotLinearizable form;
  private final OperationRows rows;
  private final CheckScope scope;
  private final Run run;
  private final boolean forAllSchedules;

  /** By event. They are 0 up to a log's first timestamp. */
  private final int[] times;

  private final BitSet keysDone = new BitSet();
  private final List<Invocation> ofKey = new ArrayList<>();
  private int key = -1;
  private int answered;

  public TimestampCheck(
      Tabular.NotLinearizable form, OperationRows rows, boolean forAllSchedules, CheckScope scope) {
    this.form = form;
    this.rows = rows;
    this.scope = scope;
    this.run = scope.run();
    this.forAllSchedules = forAllSchedules;
    this.times = new int[run.events()];
  }

  /** Call it once. The order may be nonsense. The run must allow the skew. */
  public boolean isShownToPass(int[] order) {
    scope.meter().charge(6L * run.events() + (long) STEPS_PER_OPERATION * order.length);
    if (forAllSchedules && scope.skew().bound().filter(it -> it.signum() == 0).isEmpty()) {
      return false;
    } else if (!takeSmallIntegers()) {
      takeRanks();
    }
    return isSchedule()
        && (rows.arePlainlyValid() || new Invocations(rows, scope).isValid())
        && replays(order);
  }

  private boolean takeSmallIntegers() {
    long zero = 0;
    boolean isFirst = true;
    for (int event = 0; event < times.length; event++) {
      if (run.hasTimestamp(event)) {
        long floor = run.timestampFloor(event);
        zero = isFirst ? Math.max(floor, Long.MIN_VALUE + (1 << 30)) - (1 << 30) : zero;
        isFirst = false;
        if (floor <= zero || floor - zero >>> 31 != 0 || run.timestampFraction(event) != 0) {
          return false;
        }
        times[event] = (int) (floor - zero);
      }
    }
    return run.hasFixedPointTimestamps();
  }

  private void takeRanks() {
    TimestampRanks ranks = run.timestampRanks();
    for (int event = 0; event < times.length; event++) {
      times[event] = ranks.of(event);
    }
  }

  /** Also gives each event without a timestamp the last of its log. */
  private boolean isSchedule() {
    for (int process = 0; process < run.processes(); process++) {
      for (int event = run.first(process) + 1, end = run.first(process + 1); event < end; event++) {
        if (times[event] == 0) {
          times[event] = times[event - 1];
        } else if (times[event] < times[event - 1]) {
          return false;
        }
      }
    }
    for (int message = 0; message < run.messages(); message++) {
      if (run.receive(message) != Run.LOST
          && place(run.receive(message)) < place(run.send(message))) {
        return false;
      }
    }
    return true;
  }

  private long place(int event) {
    return (long) times[event] << Integer.SIZE | event;
  }

  private boolean replays(int[] order) {
    BitSet seen = new BitSet(rows.size());
    for (int place : order) {
      if (place < 0 || place >= rows.size() || seen.get(place)) {
        return false;
      }
      seen.set(place);
    }
    return rows.allMatch(order, this::add) && works() && answered == rows.answered();
  }

  private boolean add(Invocation next) {
    if (next.key() != key) {
      if (keysDone.get(next.key()) || !works()) {
        return false;
      }
      key = next.key();
      keysDone.set(key);
      ofKey.clear();
    }
    answered += next.isAnswered() ? 1 : 0;
    return ofKey.add(next);
  }

  private boolean works() {
    if (ofKey.isEmpty()) {
      return true;
    }
    Semantics semantics = Semantics.forReplay(form, ofKey, run, scope.meter());
    Object state = semantics.initial();
    for (int at = 0; at < ofKey.size() && state != null; at++) {
      state = semantics.apply(ofKey.get(at), state);
    }
    return state != null && (forAllSchedules ? keepsToStamps() : keepsToSchedule());
  }

  private boolean keepsToSchedule() {
    long latest = -1;
    boolean isKept = true;
    for (Invocation operation : ofKey) {
      latest = Math.max(latest, operation.call() < 0 ? -1 : place(operation.call()));
      isKept &= !operation.isAnswered() || latest < place(operation.answer());
    }
    return isKept;
  }

  /** That a call is before its own answer is a rule of the form. */
  private boolean keepsToStamps() {
    int latest = -1;
    for (Invocation operation : ofKey) {
      int answer = operation.answer();
      int call = operation.call();
      if (operation.isAnswered() && !(run.hasTimestamp(answer) && latest < times[answer])) {
        return false;
      } else if (call >= 0) {
        latest = run.hasTimestamp(call) ? Math.max(latest, times[call]) : Integer.MAX_VALUE;
      }
    }
    return true;
  }
}
