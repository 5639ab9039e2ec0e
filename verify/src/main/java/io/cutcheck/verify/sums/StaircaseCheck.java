package io.cutcheck.verify.sums;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Staircase;
import io.cutcheck.verify.order.ChainWindows;
import io.cutcheck.verify.order.CutInterval;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Part;
import io.cutcheck.verify.term.RelevantEvents;
import io.cutcheck.verify.term.TermBuilder;
import io.cutcheck.verify.term.WindowBounds;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Replaces a part of a sum by a {@link Staircase}, after checking each level: without the level's
 * event, or with it if the staircase falls, the part must be at most that level.
 */
final class StaircaseCheck {

  private final Int2ObjectMap<List<Staircase>> byProcess = new Int2ObjectOpenHashMap<>();
  private final CutInterval cuts;
  private final Run run;
  private final Meter meter;

  StaircaseCheck(List<Staircase> staircases, CutInterval cuts, Meter meter) {
    this.cuts = CutInterval.whole(cuts.order());
    this.run = cuts.run();
    this.meter = meter;
    // Several may bound one part, as those of other keys do. Its own is the lowest.
    for (Staircase staircase :
        staircases.stream()
            .sorted(Comparator.comparingLong(it -> it.levels()[it.events().length]))
            .toList()) {
      if (isWellFormed(staircase)) {
        for (int process : staircase.processes()) {
          byProcess.computeIfAbsent(process, _ -> new ArrayList<>()).add(staircase);
        }
      }
    }
  }

  private boolean isWellFormed(Staircase staircase) {
    int[] processes = staircase.processes();
    long[] levels = staircase.levels();
    meter.charge(10L * levels.length);
    return IntStream.range(0, processes.length)
            .allMatch(
                i ->
                    processes[i] > (i == 0 ? -1 : processes[i - 1])
                        && processes[i] < run.processes())
        && IntStream.range(1, levels.length).allMatch(i -> levels[i - 1] <= levels[i])
        && IntStream.of(staircase.events())
            .allMatch(
                e ->
                    e >= 0
                        && e < run.events()
                        && Arrays.binarySearch(processes, run.processOf(e)) >= 0);
  }

  /** A linear part that is never smaller, or the part itself if no staircase bounds it. */
  Part raise(Part part) {
    int[] support = new RelevantEvents(part.term(), cuts, meter).processes();
    List<Staircase> candidates =
        support.length == 0 ? List.of() : byProcess.getOrDefault(support[0], List.of());
    for (Staircase staircase : candidates) {
      if (part.max() <= staircase.levels()[staircase.events().length]
          && IntStream.of(staircase.processes())
              .allMatch(process -> holdsOn(process, staircase, part))) {
        return new Part(1, total(staircase));
      }
    }
    return part;
  }

  /** Checks the levels whose events belong to one process. */
  private boolean holdsOn(int process, Staircase staircase, Part part) {
    int[] events = staircase.events();
    int[] own =
        IntStream.of(events).filter(e -> run.processOf(e) == process).sorted().distinct().toArray();
    meter.charge(4L * events.length);
    if (own.length == 0) {
      return true;
    }
    ChainWindows windows = ChainWindows.projected(cuts, own, staircase.processes(), meter);
    long[] bounds = new WindowBounds(run, windows, meter).bound(part.term(), part.factor() > 0);
    // By event, the most that the part can be in the windows before it, or in those from it on.
    long[] most = new long[own.length];
    long sofar = Long.MIN_VALUE;
    for (int step = 0; step < own.length; step++) {
      int i = staircase.rising() ? step : own.length - 1 - step;
      long bound = bounds[staircase.rising() ? i : i + 1];
      most[i] = sofar = Math.max(sofar, Math.multiplyExact(part.factor(), bound));
    }
    for (int level = 0; level < events.length; level++) {
      int place = Arrays.binarySearch(own, events[level]);
      if (place >= 0 && most[place] > staircase.levels()[level]) {
        return false;
      }
    }
    return true;
  }

  private GroundTerm total(Staircase staircase) {
    long[] levels = staircase.levels();
    EventWeightsBuilder table = new EventWeightsBuilder(run, meter);
    for (int level = 0; level < staircase.events().length; level++) {
      long step = Math.subtractExact(levels[level + 1], levels[level]);
      table.add(staircase.events()[level], staircase.rising() ? step : -step);
    }
    table.addConstant(levels[staircase.rising() ? 0 : levels.length - 1]);
    return table.toTerm(new TermBuilder(meter));
  }
}
