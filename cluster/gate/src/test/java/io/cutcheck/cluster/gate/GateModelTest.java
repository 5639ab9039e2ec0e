package io.cutcheck.cluster.gate;

import static io.cutcheck.cluster.gate.PlayedCatalog.MAIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.gate.GateModel.Sent;
import io.cutcheck.view.issues.Fingerprint;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Holds the gate against its model, and against what must hold whatever the model says, on seeded
 * histories. Try others with {@code -Dseed=N -Dhistories=N}.
 */
class GateModelTest {
  private static final Baseline PULL = new Baseline(null, "main", null);
  private static final Baseline RELEASE = new Baseline("release", null, null);
  private static final List<Fingerprint> PRINTS =
      IntStream.range(0, 6)
          .mapToObj(at -> new Fingerprint(at < 4 ? "x" : "y", "way " + at))
          .toList();

  /** Code whose bugs come, go, and change their rates. */
  private static final class Branch {
    private static final double[] RATES = {0, 0, 0, 0.02, 0.05, 0.1, 0.25, 0.6, 1};
    private static final int[] SIZES = {1, 8, 20, 20, 40, 40, 100};

    private final Random dice;
    private final double[] rates = new double[PRINTS.size()];

    Branch(Random dice) {
      this.dice = dice;
      PRINTS.forEach(_ -> change());
    }

    private void change() {
      rates[dice.nextInt(rates.length)] = RATES[dice.nextInt(RATES.length)];
    }

    Sent next() {
      while (dice.nextInt(3) == 0) {
        change();
      }
      int runs = SIZES[dice.nextInt(SIZES.length)];
      String asked = dice.nextInt(5) == 0 ? "x" : "xy";
      var failing = new HashMap<Fingerprint, Integer>();
      for (String question : asked.repeat(runs).split("")) {
        PRINTS.stream()
            .filter(
                it ->
                    it.question().equals(question) && dice.nextDouble() < rates[PRINTS.indexOf(it)])
            .findFirst()
            .ifPresent(it -> failing.merge(it, 1, Integer::sum));
      }
      return new Sent(runs, dice.nextInt(10) > 0, asked, failing);
    }
  }

  @Test
  void theGateAgreesWithItsModel() throws Exception {
    for (long seed : seeds()) {
      play(
          seed,
          (_, _, exits, where) -> assertThat(exits.real()).as(where).isEqualTo(exits.model()));
    }
  }

  @Test
  void moreFailuresFewerRunsOrMoreQuestionsNeverTurnAFailureIntoAPass() throws Exception {
    for (long seed : seeds()) {
      var dice = new Random(-seed);
      play(
          seed,
          (history, batch, _, where) -> {
            if (tried(history, batch) == 1) {
              Sent worse = worse(batch, dice);
              assertThat(tried(history, worse)).as("%s, and then %s", where, worse).isOne();
            }
          });
    }
  }

  /** Two bugs of one question, with twelve ways each, take turns at being the commoner. */
  @Test
  void bothHoldWhereBugsAreSpreadThinly() throws Exception {
    for (long seed : LongStream.of(seeds()).filter(it -> it % 10 == 1).toArray()) {
      var dice = new Random(seed);
      var history = new SeededHistory();
      for (int step = 0; step < 6; step++) {
        int commoner = dice.nextInt(3);
        var failing = new HashMap<Fingerprint, Integer>();
        for (int way = 0; way < 24; way++) {
          int count = way % 2 == commoner ? dice.nextInt(2, 6) : 1;
          failing.put(new Fingerprint("x", "way " + way), count);
        }
        var batch = new Sent(100, true, "xy", Map.copyOf(failing));
        String where = "seed %d, step %d: %s".formatted(seed, step, batch);
        failing.replaceAll((_, count) -> count + dice.nextInt(2));
        int worse = tried(history, new Sent(100, true, "xy", failing));
        SeededHistory.Exits exits = history.gate("b" + step, batch, MAIN);
        assertThat(exits.real()).as(where).isEqualTo(exits.model()).isLessThanOrEqualTo(worse);
        if (dice.nextInt(5) == 0) {
          history.mute(PRINTS.getFirst());
        }
      }
    }
  }

  /** The second history has, besides, another line and pull requests. */
  @Test
  void anotherLineOrAPullRequestChangesNothing() throws Exception {
    for (long seed : seeds()) {
      var dice = new Random(seed);
      var main = new Branch(dice);
      var other = new Branch(dice);
      var alone = new SeededHistory();
      var among = new SeededHistory();
      var reported = new HashSet<Fingerprint>();
      for (int step = 0; step < 15; step++) {
        Sent batch = main.next();
        String where = "seed %d, step %d: %s".formatted(seed, step, batch);
        among.gate("other" + step, other.next(), dice.nextBoolean() ? PULL : RELEASE);
        assertThat(among.gate("b" + step, batch, MAIN).real())
            .as(where)
            .isEqualTo(alone.gate("b" + step, batch, MAIN).real());
        for (Fingerprint print : batch.failing().keySet()) {
          assertThat(among.excuses("b" + step, print))
              .as(where)
              .isEqualTo(!reported.add(print) && alone.excuses("b" + step, print));
        }
      }
    }
  }

  /**
   * Whatever the nights under the mute would have failed on, and the last still has, fails the
   * first gate after it.
   */
  @Test
  void aMuteThatIsUndoneLeavesTheGateAsIfItHadNeverBeenSet() throws Exception {
    for (long seed : seeds()) {
      var dice = new Random(seed);
      var main = new Branch(dice);
      var never = new SeededHistory();
      var undone = new SeededHistory();
      for (int step = 0; step < 10; step++) {
        Sent batch = main.next();
        int exit = never.gate("pull" + step, batch, PULL).real();
        assertThat(undone.gate("pull" + step, batch, PULL).real())
            .as("seed %d", seed)
            .isEqualTo(exit);
        for (Fingerprint print : undone.listed()) {
          undone.mute(print);
        }
        boolean isLast = exit == 1 && dice.nextBoolean();
        int muted = isLast ? undone.gate("muted", batch, MAIN).real() : 0;
        for (Fingerprint print : undone.listed()) {
          undone.unmute(print);
        }
        never.gate("b" + step, batch, MAIN);
        int after = undone.gate("b" + step, batch, MAIN).real();
        assertThat(muted == 1 ? muted : after).as("seed %d, step %d", seed, step).isEqualTo(exit);
        if (isLast) {
          break;
        }
      }
    }
  }

  private interface Check {
    void after(SeededHistory history, Sent batch, SeededHistory.Exits exits, String where)
        throws Exception;
  }

  private static void play(long seed, Check check) throws Exception {
    var dice = new Random(seed);
    var main = new Branch(dice);
    var other = new Branch(dice);
    var history = new SeededHistory();
    history.gate("first", main.next(), MAIN);
    history.gate("released", other.next(), RELEASE);
    for (int step = 0; step < 25; step++) {
      Baseline baseline = List.of(MAIN, MAIN, MAIN, PULL, RELEASE).get(dice.nextInt(5));
      Sent batch =
          (baseline.equals(MAIN) || baseline.equals(PULL) && dice.nextBoolean() ? main : other)
              .next();
      String name = "b" + step;
      String where = "seed %d, step %d: %s".formatted(seed, step, batch);
      check.after(history, batch, history.gate(name, batch, baseline), where);
      List<Fingerprint> listed = history.listed();
      int event = dice.nextInt(listed.isEmpty() ? 2 : 16);
      switch (event) {
        case 0 -> history.delete(name);
        case 1 -> {
          history.delete(name);
          check.after(history, batch, history.gate(name, batch, baseline), where + ", again");
        }
        case 2, 3 -> history.mute(any(listed, dice));
        case 4, 5 -> history.unmute(any(listed, dice));
        case 6, 7 -> history.toggleMerge(any(listed, dice), any(listed, dice));
        case 8 -> {
          for (Sent next : List.of(main.next(), other.next(), batch)) {
            history.delete(name);
            check.after(history, next, history.gate(name, next, baseline), where + ", as " + next);
          }
        }
        case 9 -> {
          for (Fingerprint print : history.resolve(any(listed, dice))) {
            var once = new Sent(100, true, "xy", Map.of(print, 1));
            assertThat(tried(history, once)).as("%s, and then %s", where, print).isOne();
          }
        }
        default -> {}
      }
    }
  }

  /** As a pull request that leaves no trace. */
  private static int tried(SeededHistory history, Sent batch) throws Exception {
    int exit = history.gate("tried", batch, PULL).real();
    history.delete("tried");
    return exit;
  }

  private static Sent worse(Sent batch, Random dice) {
    var failing = new HashMap<>(batch.failing());
    Fingerprint print = any(PRINTS, dice);
    int more =
        dice.nextBoolean() ? dice.nextInt(1 + batch.runs() - failed(batch, print.question())) : 0;
    if (more > 0) {
      failing.merge(print, more, Integer::sum);
    }
    var all = new Sent(batch.runs(), batch.whole(), "xy", failing);
    int least = Math.max(failed(all, "x"), failed(all, "y"));
    return dice.nextBoolean()
        ? all
        : new Sent(dice.nextInt(least, batch.runs() + 1), batch.whole(), "xy", failing);
  }

  private static int failed(Sent batch, String question) {
    return batch.rate(GateModel.where(PRINTS, it -> it.question().equals(question))).failed();
  }

  private static Fingerprint any(List<Fingerprint> prints, Random dice) {
    return prints.get(dice.nextInt(prints.size()));
  }

  private static long[] seeds() {
    long first = Long.getLong("seed", 1);
    return LongStream.range(first, first + Integer.getInteger("histories", 100)).toArray();
  }
}
