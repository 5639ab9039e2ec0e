package io.cutcheck.cli;

import static io.cutcheck.cli.Simulation.fields;

import io.cutcheck.cli.Simulation.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/**
 * Servers that take turns with a timed lease, on clocks that differ, and clients that read and
 * write. Only the clocks order them, and the truth goes by the real time.
 */
final class LeaseSimulator {
  enum LeaseBug {
    NONE,
    TAKES_OVER_EARLY,
    TAKES_OVER_WITHOUT_THE_DATA,
    FORMER_HOLDER_ANSWERS
  }

  private record Exchange(boolean reads, String key, int version, Step call, Step answer) {}

  private final Simulation simulation;
  private final LeaseBug bug;
  private final Map<String, Integer> offsets = new HashMap<>();
  private final Map<String, Map<String, Integer>> data =
      Map.of("a", new HashMap<>(), "b", new HashMap<>());
  private final List<Exchange> exchanges = new ArrayList<>();
  private String holder = "a";
  private String standby = "b";
  private boolean overlapped;

  LeaseSimulator(Simulation simulation, LeaseBug bug) {
    this.simulation = simulation;
    this.bug = bug;
  }

  List<Truth> play() {
    timed(simulation.step(holder)).set("has_lease", true);
    for (int round = simulation.below(5); round >= 0; round--) {
      for (String client : simulation.someOf(List.of("c1", "c2"))) {
        for (int request : simulation.someOf(List.of(2 * round, 2 * round + 1))) {
          simulation.later(() -> call(timed(simulation.step(client)), request));
        }
      }
      simulation.settle();
      if (simulation.chance(60)) {
        takeOver();
      }
    }
    return List.of(
        Truth.of(overlapped, "cookbook/two_timed_leases"),
        Truth.of(goesBack((_, _) -> true), "cookbook/stale_read"),
        Truth.of(
            goesBack((first, then) -> first.reads && first.call.process.equals(then.call.process)),
            "cookbook/reads_go_back"));
  }

  private void call(Step call, int request) {
    boolean reads = simulation.chance(60);
    String key = simulation.oneOf(List.of("x", "x", "y"));
    String server = reads && strikes(LeaseBug.FORMER_HOLDER_ANSWERS) ? standby : holder;
    call.send(
        server,
        fields("kind", reads ? "read" : "write", "key", key, "request", request),
        false,
        got -> {
          int version = data.get(server).merge(key, reads ? 0 : 1, Integer::sum);
          Map<String, Object> answer = fields("key", key, "request", request, "version", version);
          answer.put("kind", reads ? "value" : "written");
          timed(got)
              .send(
                  call.process,
                  answer,
                  simulation.chance(10),
                  end -> exchanges.add(new Exchange(reads, key, version, call, timed(end))));
        });
  }

  private void takeOver() {
    boolean early = strikes(LeaseBug.TAKES_OVER_EARLY);
    overlapped |= early;
    for (String server : early ? List.of(standby, holder) : List.of(holder, standby)) {
      timed(simulation.step(server)).set("has_lease", server.equals(standby));
    }
    if (!strikes(LeaseBug.TAKES_OVER_WITHOUT_THE_DATA)) {
      data.get(standby).putAll(data.get(holder));
    }
    String former = holder;
    holder = standby;
    standby = former;
  }

  private boolean goesBack(BiPredicate<Exchange, Exchange> counts) {
    return exchanges.stream()
        .anyMatch(
            first ->
                exchanges.stream()
                    .anyMatch(
                        then ->
                            then.reads
                                && then.key.equals(first.key)
                                && first.answer.time < then.call.time
                                && then.version < first.version
                                && counts.test(first, then)));
  }

  private Step timed(Step step) {
    return step.withClockAhead(offsets.computeIfAbsent(step.process, _ -> simulation.below(11)));
  }

  private boolean strikes(LeaseBug which) {
    return bug == which && simulation.chance(50);
  }
}
