package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.importer.jepsen.JepsenImporter;
import io.cutcheck.importer.jepsen.Workload;
import io.cutcheck.query.Suite;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What is inferred of a faulty database's transactions, against a search of all their orders. It
 * may raise no false alarm; and in these small histories, which end with a read of each key, it may
 * miss nothing.
 */
class RandomTransactionsTest {
  private static final int RUNS = Integer.getInteger("runs", 150);

  /** A read has no value, and an append has found nothing. */
  private record Access(int key, int value, List<Integer> found) {}

  private record Txn(int process, int began, int ended, String outcome, List<Access> steps) {}

  @ParameterizedTest
  @CsvSource({
    "list-append, strict-serializable",
    "list-append, serializable",
    "list-append, strong-session-serializable",
    "list-append, snapshot-isolation",
    "list-append, strong-snapshot-isolation",
    "rw-register, strict-serializable",
    "rw-register, serializable",
    "rw-register, strong-session-serializable",
    "rw-register, snapshot-isolation",
    "rw-register, strong-snapshot-isolation"
  })
  void verdictsAgreeWithASearch(String workload, String level, @TempDir Path folder)
      throws Exception {
    boolean lists = workload.equals("list-append");
    int failures = 0;
    for (int seed = 0; seed < RUNS; seed++) {
      List<Txn> history = history(new Random(seed * 31L + level.length()));
      Path file = Files.writeString(folder.resolve(seed + ".edn"), edn(history, lists));
      Path run = folder.resolve("run" + seed);
      new JepsenImporter(
              Optional.of(Workload.named(workload)), Optional.of(level), Optional.empty(), Set.of())
          .write(file, run);
      Trace trace = Traces.read(RunSource.of(run));
      List<Verdict> verdicts =
          Suite.parse(Files.readString(run.resolve("suite.toml"))).questions().stream()
              .map(it -> new Checker(trace).check(it.on(trace), CheckOptions.DEFAULT))
              .toList();
      assertThat(verdicts).allMatch(it -> it.status().isDecided() && it.warnings().isEmpty());
      boolean fails = verdicts.stream().anyMatch(Verdict::isUnexpected);
      boolean isValid =
          new OrderOfCommits(lists, level)
              .exists(
                  history.stream().filter(it -> !it.outcome.equals("fail")).toList(), List.of());
      assertThat(fails != isValid).as("fails: %s, on%n%s", fails, Files.readString(file)).isTrue();
      failures += fails ? 1 : 0;
    }
    assertThat(failures).isBetween(RUNS / 20, RUNS * 9 / 10);
  }

  /** Each transaction reads a snapshot after some earlier commit: for serializability, the last. */
  private record OrderOfCommits(boolean lists, String level) {
    boolean exists(List<Txn> left, List<Txn> done) {
      return left.stream().noneMatch(it -> it.outcome.equals("ok"))
          || left.stream()
              .anyMatch(
                  next -> {
                    List<Txn> longer = new ArrayList<>(done);
                    longer.add(next);
                    return left.stream().noneMatch(it -> precedes().test(it, next))
                        && hasSnapshot(next, done)
                        && exists(left.stream().filter(it -> !it.equals(next)).toList(), longer);
                  });
    }

    private BiPredicate<Txn, Txn> precedes() {
      return (one, other) ->
          one.outcome.equals("ok")
              && one.ended < other.began
              && level.matches("str.*")
              && (!level.contains("session") || one.process == other.process);
    }

    private boolean hasSnapshot(Txn next, List<Txn> done) {
      for (int size = done.size();
          !next.outcome.equals("ok") || !fits(next, done.subList(0, size));
          size--) {
        if (!next.outcome.equals("ok")) {
          return true;
        } else if (size == 0
            || !level.contains("snapshot")
            || precedes().test(done.get(size - 1), next)
            || conflicts(done.get(size - 1), next)) {
          return false;
        }
      }
      return true;
    }

    private static boolean conflicts(Txn one, Txn other) {
      return one.steps.stream()
          .anyMatch(
              a ->
                  a.value > 0 && other.steps.stream().anyMatch(b -> b.value > 0 && a.key == b.key));
    }

    private boolean fits(Txn next, List<Txn> seen) {
      Map<Integer, List<Integer>> state = new HashMap<>();
      seen.forEach(txn -> txn.steps.forEach(step -> apply(step, state)));
      return next.steps.stream()
          .allMatch(
              step ->
                  step.value > 0
                      ? apply(step, state)
                      : shown(state.getOrDefault(step.key, List.of()), lists)
                          .equals(shown(step.found, lists)));
    }
  }

  private static boolean apply(Access step, Map<Integer, List<Integer>> state) {
    if (step.value > 0) {
      List<Integer> longer = new ArrayList<>(state.getOrDefault(step.key, List.of()));
      longer.add(step.value);
      state.put(step.key, longer);
    }
    return true;
  }

  private static String shown(List<Integer> list, boolean lists) {
    return lists ? list.toString() : list.isEmpty() ? "nil" : list.getLast().toString();
  }

  private static List<Txn> history(Random random) {
    List<Txn> history = new ArrayList<>();
    int[] free = new int[3];
    Map<Double, Txn> commits = new TreeMap<>();
    for (int number = 0, count = 3 + random.nextInt(4); number < count; number++) {
      int client = random.nextInt(free.length);
      int began = 100 * (free[client] + 1 + random.nextInt(3)) + number;
      int ended = began + 100 * (1 + random.nextInt(4)) + 50;
      free[client] = ended / 100;
      history.add(
          new Txn(
              client,
              began,
              ended,
              List.of("ok", "ok", "ok", "ok", "fail", "info").get(random.nextInt(6)),
              new ArrayList<>()));
      commits.put(
          random.nextDouble(began - (random.nextInt(8) == 0 ? 500 : 0), ended), history.getLast());
    }
    List<Map<Integer, List<Integer>>> states = new ArrayList<>(List.of(Map.of()));
    int values = 0;
    for (Txn txn : commits.values()) {
      Map<Integer, List<Integer>> view =
          new HashMap<>(
              states.get(random.nextBoolean() ? states.size() - 1 : random.nextInt(states.size())));
      Map<Integer, List<Integer>> state = new HashMap<>(states.getLast());
      for (int left = 1 + random.nextInt(4); left > 0; left--) {
        int key = random.nextInt(2);
        Access step =
            new Access(key, random.nextBoolean() ? ++values : 0, view.getOrDefault(key, List.of()));
        txn.steps.add(step);
        apply(step, view);
        if (random.nextInt(25) > 0
            == (txn.outcome.equals("ok") || txn.outcome.equals("info") && txn.began % 2 == 0)) {
          apply(step, state);
        }
      }
      states.add(state);
    }
    Map<Integer, List<Integer>> last = states.getLast();
    history.add(
        new Txn(
            9,
            9000,
            9001,
            "ok",
            List.of(
                new Access(0, 0, last.getOrDefault(0, List.of())),
                new Access(1, 0, last.getOrDefault(1, List.of())))));
    return history;
  }

  private static String edn(List<Txn> history, boolean lists) {
    Map<Integer, String> entries = new TreeMap<>(Comparator.naturalOrder());
    for (Txn txn : history) {
      String value =
          txn.steps.stream()
              .map(
                  it ->
                      it.value > 0
                          ? "[:%s %d %d]".formatted(lists ? "append" : "w", it.key, it.value)
                          : "[:r %d %s]".formatted(it.key, shown(it.found, lists)))
              .collect(Collectors.joining());
      String entry = "{:process %d :f :txn :value [%s] :type :".formatted(txn.process, value);
      entries.put(txn.began, entry + "invoke}");
      entries.put(txn.ended, entry + txn.outcome + "}");
    }
    return String.join("\n", entries.values());
  }
}
