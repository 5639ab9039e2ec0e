package io.cutcheck.detect;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.Question;
import io.cutcheck.query.fit.Fitter;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.Seeds;
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Every query that fits is decided exactly, however near its values come to the ends of 64 bits.
 */
@Tag("long")
class HugeValuesTest {
  private static final long FIRST_SEED = Long.getLong("seed", 0);
  private static final long RUNS = Long.getLong("runs", 1500);
  private static final int QUERIES_PER_RUN = 40;
  private static final long[] LANDMARKS = {
    Long.MAX_VALUE, 3L << 61, 1L << 62, 1_799_020_800_123_456_789L, 1L << 61, 1L << 59, 1L << 31
  };

  @Test
  void queriesThatFitAreDecidedRightly() {
    LongAdder decided = new LongAdder();
    Seeds.inParallel(
        LongStream.range(FIRST_SEED, FIRST_SEED + RUNS),
        seed -> decided.add(new Trial(seed).compareWithBruteForce()));
    assertThat(decided.sum()).isGreaterThan(RUNS * QUERIES_PER_RUN / 3);
  }

  private static final class Trial {
    private final long seed;
    private final Random dice;
    private final int processes;
    private final long[] bases = new long[3];

    Trial(long seed) {
      this.seed = seed;
      this.dice = new Random(seed * 0x9E3779B97F4A7C15L);
      this.processes = dice.nextInt(1, 5);
      for (int i = 1; i < bases.length; i++) {
        long landmark = LANDMARKS[dice.nextInt(LANDMARKS.length)];
        bases[i] = dice.nextBoolean() ? landmark : ~landmark;
      }
    }

    long compareWithBruteForce() {
      RandomRun run = run();
      Trace trace = run.trace();
      BruteForce truth = new BruteForce(trace);
      Detector detector = new Detector(trace);
      Fitter fitter = new Fitter(trace);
      long decided = 0;
      for (int i = 0; i < QUERIES_PER_RUN; i++) {
        Query query = Queries.parse(of("possibly ", "definitely ") + truth(dice.nextInt(1, 4), ""));
        try {
          if (fitter.fit(Question.of("q", query)).error().isEmpty()) {
            DetectorTest.compare(detector, truth, query);
            decided++;
          }
        } catch (RuntimeException | AssertionError failure) {
          throw new AssertionError(run + query.text() + ": " + failure, failure);
        }
      }
      return decided;
    }

    private RandomRun run() {
      Map<String, String> logs = new TreeMap<>();
      long[][] homes = new long[processes][2];
      List<List<String>> inboxes = new ArrayList<>();
      for (int process = 0; process < processes; process++) {
        homes[process] = new long[] {base(), base()};
        logs.put("n" + process + ".jsonl", "{\"init\":" + state(homes[process]) + "}\n");
        inboxes.add(new ArrayList<>());
      }
      for (int event = dice.nextInt(13); event > 0; event--) {
        int process = dice.nextInt(processes);
        String line = "{\"set\":" + state(homes[process]) + ",\"recv\":" + inboxes.get(process);
        inboxes.get(process).clear();
        if (dice.nextBoolean()) {
          int to = dice.nextInt(processes);
          inboxes.get(to).add("\"m" + event + "\"");
          line +=
              ",\"send\":[{\"id\":\"m%d\",\"to\":\"n%d\",\"data\":{\"v\":%d}}]"
                  .formatted(event, to, near(dice.nextBoolean() ? 0 : base()));
        }
        logs.merge("n" + process + ".jsonl", line + "}\n", String::concat);
      }
      return new RandomRun("-Dseed=" + seed + " -Druns=1", logs);
    }

    private String state(long[] home) {
      return "{\"a\":%b,\"s\":%d,\"x\":%d,\"y\":%d}"
          .formatted(
              dice.nextBoolean(),
              near(0),
              near(dice.nextInt(4) == 0 ? base() : home[0]),
              near(home[1]));
    }

    private long base() {
      return bases[dice.nextInt(bases.length)];
    }

    /** At the very ends this wraps round to the other one, which is as good. */
    private long near(long base) {
      return base + dice.nextInt(-3, 4);
    }

    /** The names in scope are the letters of {@code bound}; {@code m} is a message. */
    private String truth(int depth, String bound) {
      return switch (depth <= 0 ? 0 : dice.nextInt(10)) {
        case 0 -> process(bound) + ".a";
        case 1, 2 ->
            "(%s %s %s)"
                .formatted(truth(depth, bound), of("and", "and", "or"), truth(depth - 1, bound));
        case 3 -> aggregate(of("any", "all"), depth, bound);
        default ->
            "(%s %s %s)"
                .formatted(
                    number(depth, bound),
                    of("<", "<=", ">", ">=", "==", "!="),
                    number(dice.nextInt(-1, depth), bound));
      };
    }

    private String number(int depth, String bound) {
      if (depth <= 0) {
        return depth < 0 || dice.nextInt(8) == 0
            ? Long.toString(near(base()))
            : bound.contains("m") && dice.nextBoolean()
                ? "m.v"
                : process(bound) + of(".s", ".x", ".y");
      }
      String left = number(depth - 1, bound);
      String right = number(dice.nextInt(depth), bound);
      return switch (dice.nextInt(12)) {
        case 0, 1, 2 -> "(%s %s %s)".formatted(left, of("+", "-", "-"), right);
        case 3 -> "(%s * %s)".formatted(left, of(right, "2", "-1", "0", "2147483648"));
        case 4 ->
            "(%s %s %d)".formatted(left, of("//", "//", "%"), Math.max(1, Math.abs(near(base()))));
        case 5 -> of("abs(", "-(") + left + ")";
        case 6, 7 -> "%s(%s, %s)".formatted(of("min", "max"), left, right);
        case 8 -> "(%s if %s else %s)".formatted(left, truth(depth - 1, bound), right);
        default -> aggregate(of("sum", "min", "max", "count"), depth, bound);
      };
    }

    private String aggregate(String fold, int depth, String bound) {
      String names = of("p", "q", "pq", "m");
      String domain =
          switch (names) {
            case "m" -> "m in inflight";
            case "pq" -> "p, q in pairs(procs)";
            default -> names + " in procs";
          };
      String inner = bound + names;
      boolean logical = List.of("any", "all", "count").contains(fold);
      String body = logical ? truth(depth - 1, inner) : number(depth - 1, inner);
      String filter = dice.nextInt(3) == 0 ? " if " + truth(depth - 1, inner) : "";
      return "%s(%s for %s%s)".formatted(fold, body, domain, filter);
    }

    private String process(String bound) {
      String names = bound.replace("m", "");
      return names.isEmpty() || dice.nextInt(5) == 0
          ? "proc(\"n" + dice.nextInt(processes) + "\")"
          : String.valueOf(names.charAt(dice.nextInt(names.length())));
    }

    private String of(String... choices) {
      return choices[dice.nextInt(choices.length)];
    }
  }
}
