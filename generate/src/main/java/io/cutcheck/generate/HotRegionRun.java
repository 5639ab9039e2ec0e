package io.cutcheck.generate;

import io.cutcheck.generate.log.LogWriter;
import io.cutcheck.generate.log.SentMessage;
import io.cutcheck.generate.log.SentMessage.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A run for the search: bursts of independent events, one after another. Between two bursts, one
 * event of n0 hears from all who worked in the first and wakes all who work in the second. So a
 * burst of k events a process has exactly the product of the (k + 1) as its cuts, and the run has
 * the sum. One burst has at least nine tenths of them.
 *
 * <p>Its queries are subset sums. Each worker's {@code x} is a large random multiple of a modulus,
 * plus 0 or 1, except at one state in the hot burst, where it is plus 2. The target is twice the
 * workers above a multiple, so only the cut of all those states, the needle, can reach it. Without
 * a needle, n0's state there has plus 1.
 */
final class HotRegionRun {
  private static final int MOST_WORKERS = 12;
  private static final int MODULUS = 101;
  private static final int SPREAD = 1 << 20;

  private final LogWriter logs;
  private final SplittableRandom random;
  private final boolean needle;
  private final int[] hot;
  private final List<int[]> bursts = new ArrayList<>();
  private final int workers;
  private long target;

  HotRegionRun(LogWriter logs, Recipe recipe, SplittableRandom random) {
    this.logs = logs;
    this.random = random;
    needle = recipe.needle();
    hot = new int[Math.min(recipe.processes(), MOST_WORKERS)];
    hot[0] = 1;
    long wanted = Math.max(recipe.cuts() / 10 * 9, 9L * recipe.events());
    for (int turn = 0; cutsOf(hot) < wanted; turn++) {
      hot[turn % hot.length]++;
      if (eventsOf(hot) > recipe.events()) {
        throw new IllegalArgumentException(
            "too few events or processes for a hot region of %,d cuts".formatted(wanted));
      }
    }
    workers = (int) Arrays.stream(hot).filter(length -> length > 0).count();
    planCold(recipe.events() - eventsOf(hot), cutsOf(hot) / 9);
    bursts.add(random.nextInt(bursts.size() + 1), hot);
  }

  long cuts() {
    return bursts.stream().mapToLong(HotRegionRun::cutsOf).sum();
  }

  List<GeneratedQuery> write() {
    for (int process = 0; process < logs.processes(); process++) {
      logs.init(process, "\"x\":0");
    }
    List<SentMessage> reports = List.of();
    for (int index = 0; index < bursts.size(); index++) {
      int[] burst = bursts.get(index);
      List<SentMessage> calls = index == 0 ? List.of() : regroup(reports, burst);
      reports = work(burst, calls, index < bursts.size() - 1);
    }
    String sum = "sum(p.x for p in procs)";
    String residue = sum + " % " + MODULUS + " == " + 2 * workers;
    return List.of(
        GeneratedQuery.possibly("exact_sum", sum + " == " + target, needle),
        GeneratedQuery.possibly("residue", residue, needle),
        GeneratedQuery.definitely("forced_residue", residue, false).usually(false));
  }

  /** Spends the other events on bursts that share the other cuts about evenly. */
  private void planCold(int events, long cuts) {
    while (events > 0) {
      // Each burst also costs the event that parts it from its neighbour.
      int[] burst = new int[hot.length];
      for (int turn = 0; eventsOf(burst) + 1 < events; turn++) {
        int worker = turn % workers;
        burst[worker]++;
        if (cutsOf(burst) > cuts / events * (eventsOf(burst) + 1)) {
          burst[worker]--;
          break;
        }
      }
      bursts.add(burst);
      events -= eventsOf(burst) + 1;
      cuts -= cutsOf(burst);
    }
    Collections.shuffle(bursts, random);
  }

  private List<SentMessage> regroup(List<SentMessage> reports, int[] burst) {
    List<SentMessage> calls = new ArrayList<>();
    logs.begin(0).receive(reports).set("x", draw(random.nextInt(2)));
    for (int worker = 1; worker < burst.length && burst[worker] > 0; worker++) {
      calls.add(logs.send(worker, Kind.RESUME));
    }
    logs.end();
    return calls;
  }

  /** n0 goes first and leaves its needle state, so the timestamp order avoids the needle. */
  private List<SentMessage> work(int[] burst, List<SentMessage> calls, boolean report) {
    List<SentMessage> reports = new ArrayList<>();
    for (int worker = 0; worker < burst.length && (worker == 0 || burst[worker] > 0); worker++) {
      int length = burst[worker];
      int needleState = burst == hot ? random.nextInt(1, Math.max(2, length)) : 0;
      for (int state = 1; state <= length; state++) {
        logs.begin(worker);
        if (worker > 0 && state == 1 && !calls.isEmpty()) {
          logs.receive(calls.get(worker - 1));
        }
        if (worker > 0 && state == length && report) {
          reports.add(logs.send(0, Kind.SYNC));
        }
        logs.set("x", state == needleState ? drawNeedle(worker) : draw(random.nextInt(2))).end();
      }
    }
    return reports;
  }

  private long drawNeedle(int worker) {
    long value = draw(2);
    target += value;
    return worker == 0 && !needle ? value - 1 : value;
  }

  private long draw(int residue) {
    return (long) MODULUS * random.nextInt(-SPREAD, SPREAD) + residue;
  }

  private static long cutsOf(int[] burst) {
    return Arrays.stream(burst).asLongStream().reduce(1, (cuts, length) -> cuts * (length + 1));
  }

  private static int eventsOf(int[] burst) {
    return Arrays.stream(burst).sum();
  }
}
