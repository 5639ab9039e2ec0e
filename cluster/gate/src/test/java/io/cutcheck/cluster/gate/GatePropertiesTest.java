package io.cutcheck.cluster.gate;

import static io.cutcheck.cluster.gate.PlayedCatalog.MAIN;
import static io.cutcheck.cluster.gate.PlayedProject.PULL;
import static io.cutcheck.cluster.gate.PlayedProject.RELEASE;
import static io.cutcheck.cluster.gate.PlayedProject.way;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.view.issues.Issue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * What must hold whatever any model says, on seeded histories of two lines with shards, late and
 * repeated calls, rewordings, mutes, merges and resolutions.
 */
class GatePropertiesTest {
  private static final int WAYS = 3;
  private static final int STEPS = 16;
  private static final int RUNS = 40;

  /** A call that is held back, and may be refused when it comes. */
  private interface LateCall {
    void arrive() throws Exception;
  }

  /** One history. The same seed gives the same nights and triage, with or without the noise. */
  private static final class History {
    private final PlayedProject team = new PlayedProject();
    private final PlayedCatalog played = team.played;
    private final Random dice;
    private final Random noise;
    private final List<LateCall> late = new ArrayList<>();
    private final List<Integer> exits = new ArrayList<>();

    /** The ways that are resolved on main, and that no later night has had. */
    private final Set<Integer> resolved = new HashSet<>();

    /** The issues of which main's last word was "gone", and that nobody has touched since. */
    private final Set<String> gone = new HashSet<>();

    /** Each way is an issue of its own. */
    History(long seed, boolean isNoisy) throws Exception {
      dice = new Random(seed);
      noise = isNoisy ? new Random(-seed) : null;
      for (int way = 0; way < WAYS; way++) {
        int[] failing = new int[way + 1];
        Arrays.fill(failing, 5);
        team.gate(MAIN, RUNS, failing);
        team.gate(RELEASE, RUNS, failing);
      }
    }

    void step(String name) throws Exception {
      int way = dice.nextInt(WAYS);
      switch (dice.nextInt(10)) {
        case 0, 1 -> resolve(way, dice.nextBoolean() ? "main" : null);
        case 2, 3 -> {
          team.mute(way, dice.nextBoolean());
          gone.clear();
        }
        case 4 -> team.reword(dice.nextInt(2));
        case 5 -> night(name, RELEASE);
        default -> night(name, MAIN);
      }
      if (noise != null && !late.isEmpty()) {
        try {
          late.get(noise.nextInt(late.size())).arrive();
        } catch (Unavailable refused) {
          assertThat(refused).hasMessageContaining("a later call has set");
        }
      }
      exits.add(team.gate(PULL, RUNS, failures()));
    }

    private void resolve(int way, String line) throws Exception {
      Call call = played.now();
      team.resolve(way, line);
      resolved.add(way);
      late.add(() -> played.batches.issues().resolve(call, "s", way(way).id(), line));
    }

    private int[] failures() {
      return IntStream.range(0, WAYS)
          .map(_ -> List.of(0, 0, 0, 1, 5, 6, 13).get(dice.nextInt(7)))
          .toArray();
    }

    /** Its first shard has all the failures. */
    private void night(String name, Baseline line) throws Exception {
      int[] failing = failures();
      int first = Math.max(1, IntStream.of(failing).sum());
      team.send(name, line, first, RUNS, failing);
      if (noise != null) {
        Night early = team.judge(name).night();
        late.add(() -> team.record(early));
        if (noise.nextBoolean()) {
          team.record(early);
        }
      }
      GateReport report = team.judge(team.send(name, line, RUNS - first, RUNS));
      team.record(report.night());
      late.add(() -> team.record(report.night()));
      exits.add(report.digest().gate().exit());
      if (noise != null && noise.nextBoolean()) {
        assertThat(played.gate(name, line)).isEqualTo(exits.getLast());
      }
      if (line.equals(MAIN)) {
        resolved.removeIf(way -> failing[way] > 0);
        report.digest().issues().stream()
            .filter(Issue::alarming)
            .forEach(it -> gone.remove(it.id()));
        report.digest().issues().stream()
            .filter(it -> "gone".equals(it.state()))
            .forEach(it -> gone.add(it.id()));
      }
    }

    int gateOfOneRunWith(int way) throws Exception {
      int[] failing = new int[way + 1];
      failing[way] = 1;
      return team.gate(PULL, RUNS, failing);
    }
  }

  static LongStream seeds() {
    long first = Long.getLong("seed", 1);
    return LongStream.range(first, first + Integer.getInteger("histories", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingExcusesAResolvedBugOrOneThatIsSaidToBeGone(long seed) throws Exception {
    var history = new History(seed, true);
    for (int step = 0; step < STEPS; step++) {
      history.step("n" + step);
      for (int way = 0; way < WAYS; way++) {
        if (history.resolved.contains(way) || history.gone.contains(way(way).id())) {
          assertThat(history.gateOfOneRunWith(way))
              .as("seed %d, step %d, way %d", seed, step, way)
              .isOne();
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void extraGatesAndLateCopiesChangeNoExitCode(long seed) throws Exception {
    var plain = new History(seed, false);
    var noisy = new History(seed, true);
    for (int step = 0; step < STEPS; step++) {
      plain.step("n" + step);
      noisy.step("n" + step);
      assertThat(noisy.exits).as("seed %d, step %d", seed, step).isEqualTo(plain.exits);
    }
  }
}
