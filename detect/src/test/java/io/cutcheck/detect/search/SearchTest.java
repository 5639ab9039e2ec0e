package io.cutcheck.detect.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.Decision;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.order.Implications;
import io.cutcheck.query.Modality;
import io.cutcheck.query.Status;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Events;
import io.cutcheck.trace.Trace;
import java.math.BigInteger;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The search, the trial schedules and the count, each by itself against brute force. */
class SearchTest {
  private static final int SCALE = Integer.getInteger("search.scale", 1);

  private static RandomRun runOf(int seed) {
    return seed % 50 == 0
        ? RandomRuns.of(seed, 4, 80)
        : seed % 3 == 0 ? RandomRuns.small(seed) : RandomRuns.tiny(seed);
  }

  @Test
  void searchAndTrialsAgreeWithBruteForce() {
    Map<Status, Integer> searched = new EnumMap<>(Status.class);
    Map<Status, Integer> tried = new EnumMap<>(Status.class);
    for (int seed = 1; seed <= 200 * SCALE; seed++) {
      RandomRun run = runOf(seed);
      Trace trace = run.trace();
      BruteForce truth = new BruteForce(trace);
      RandomQueries queries = new RandomQueries(seed);
      for (int round = 0; round < 30; round++) {
        String text = queries.next();
        BoundQuery question = BoundQuery.of(trace, text);
        String recipe = run + ": " + text;
        Decision decision = question.search(Budget.DEFAULT_STEPS, Workers.inline());
        searched.merge(question.confirm(decision, truth, recipe), 1, Integer::sum);
        ScheduleTrials trials =
            new ScheduleTrials(EventOrder.of(trace), question.formula(), Meter.unlimited());
        (question.query().modality() == Modality.POSSIBLY
                ? trials.witness().<Decision>map(cut -> new Decision.Held("schedule", cut))
                : trials.avoid().<Decision>map(way -> new Decision.Avoidable("schedule", way)))
            .ifPresent(
                found -> tried.merge(question.confirm(found, truth, recipe), 1, Integer::sum));
      }
    }
    assertThat(searched).hasSize(3).allSatisfy((_, count) -> assertThat(count).isGreaterThan(300));
    assertThat(tried.get(Status.AVOIDABLE)).isGreaterThan(searched.get(Status.AVOIDABLE) * 9 / 10);
    assertThat(tried.get(Status.HELD)).isGreaterThan(300);
  }

  @Test
  void searchesOnlyTheCutsOfASlice() {
    int withGroups = 0;
    for (int seed = 1; seed <= 300 * SCALE; seed++) {
      RandomRun run = runOf(seed);
      Trace trace = run.trace();
      Events events = trace.events();
      Random random = new Random(seed);
      Implications implications = new Implications(events);
      Predicate<int[]> obeys = _ -> true;
      for (int edge = 0; edge < 3 && events.count() > 0; edge++) {
        int event = random.nextInt(events.count());
        int needed = random.nextInt(events.count());
        implications.add(event, needed);
        obeys = obeys.and(cut -> !events.isIn(event, cut) || events.isIn(needed, cut));
      }
      if (random.nextBoolean() && events.countOf(0) > 1) {
        implications.atLeast(0, 1);
        implications.atMost(0, events.countOf(0) - 1);
        obeys = obeys.and(cut -> cut[0] >= 1 && cut[0] < events.countOf(0));
      }
      Optional<EventOrder> slice = EventOrder.of(trace).slice(implications);
      if (slice.isPresent()) {
        withGroups += slice.get().hasGroups() ? 1 : 0;
        compareOnSlice(run, slice.get(), obeys, new RandomQueries(seed));
      }
    }
    assertThat(withGroups).isGreaterThan(50);
  }

  private static void compareOnSlice(
      RandomRun run, EventOrder slice, Predicate<int[]> obeys, RandomQueries queries) {
    BruteForce truth = new BruteForce(slice.trace());
    List<int[]> cuts = truth.cuts().stream().filter(obeys).toList();
    for (int round = 0; round < 15; round++) {
      String text = "possibly " + queries.predicate();
      BoundQuery question = BoundQuery.of(slice.trace(), text);
      Predicate<int[]> isWitness = obeys.and(cut -> truth.isWitness(question.query(), cut));
      Decision decision =
          Search.possibly(
              slice,
              question.formula(),
              Budget.of(slice.trace(), Budget.DEFAULT_STEPS),
              Workers.inline());
      if (decision instanceof Decision.Held held) {
        assertThat(held.witness()).as(run + ": " + text).matches(isWitness);
      } else {
        assertThat(decision).isInstanceOf(Decision.NeverHeld.class);
        assertThat(cuts).as(run + ": " + text).noneMatch(isWitness);
      }
      new ScheduleTrials(slice, question.formula(), Meter.unlimited())
          .witness()
          .ifPresent(held -> assertThat(held).as(run + ": " + text).matches(isWitness));
    }
  }

  /** With values this far apart, nearly every cut has a sum of its own, and none may be missed. */
  @Test
  void findsEveryNeedleAmongTalkingProcesses() {
    for (int seed = 1; seed <= 8 * SCALE; seed++) {
      Random random = new Random(seed);
      Trace trace = withRandomValues(RandomRuns.of(seed, 5, 60), random, 1L << 50);
      BruteForce truth = new BruteForce(trace);
      for (int round = 0; round < 25; round++) {
        int[] needle = truth.cuts().get(random.nextInt(truth.cuts().size()));
        long sum = 0;
        for (int process = 0; process < needle.length; process++) {
          sum += trace.variables().get("big").valueAt(process, needle[process]);
        }
        String term = round % 2 == 0 ? "%s == %d" : "abs(%s - %d) < 1";
        BoundQuery question =
            BoundQuery.of(trace, "possibly " + term.formatted("sum(p.big for p in procs)", sum));
        assertThat(question.search(Long.MAX_VALUE, Workers.inline()))
            .as("seed %d, round %d", seed, round)
            .isInstanceOfSatisfying(
                Decision.Held.class,
                held -> assertThat(truth.isWitness(question.query(), held.witness())).isTrue());
      }
    }
  }

  @Test
  void valuesWhoseDifferencesOverflowMisleadNoBound() {
    List<String> predicates =
        List.of(
            "proc('n0').big < proc('n1').big and proc('n1').big < 0",
            "proc('n0').big // 2 + proc('n1').big // 2 > 6000000000000000000",
            "(proc('n0').big // 2 - proc('n1').big // 2) % 7 == 3",
            "max(p.big for p in procs) < -4000000000000000000",
            "min(p.big for p in procs if p.a) > 5000000000000000000",
            "proc('n0').big % 4 == proc('n1').big % 6 + 2");
    for (int seed = 1; seed <= 150 * SCALE; seed++) {
      Trace trace = withRandomValues(RandomRuns.tiny(seed), new Random(seed), Long.MAX_VALUE);
      BruteForce truth = new BruteForce(trace);
      for (String predicate : predicates) {
        for (String modality : List.of("possibly ", "definitely ")) {
          BoundQuery question = BoundQuery.of(trace, modality + predicate.replace('\'', '"'));
          Decision decision = question.search(Long.MAX_VALUE, Workers.inline());
          question.confirm(decision, truth, "seed " + seed + ": " + modality + predicate);
        }
      }
    }
  }

  /** Adds a variable {@code big} to every event that sets any. */
  private static Trace withRandomValues(RandomRun run, Random random, long magnitude) {
    Map<String, String> logs = new HashMap<>();
    run.logs().keySet().stream()
        .sorted()
        .forEach(
            file ->
                logs.put(
                    file,
                    Pattern.compile("\"(set|init)\":\\{(?=\")")
                        .matcher(run.logs().get(file))
                        .replaceAll(
                            _ -> "$0\"big\":" + random.nextLong(-magnitude, magnitude) + ",")));
    return new RandomRun(run.recipe(), logs).trace();
  }

  @Test
  void countsAsBruteForceDoes() {
    for (int seed = 1; seed <= 300 * SCALE; seed++) {
      RandomRun run = runOf(seed);
      Trace trace = run.trace();
      assertThat(CutCount.count(trace, Long.MAX_VALUE, Workers.inline()))
          .as(run.toString())
          .isEqualTo(new CutCount(BigInteger.valueOf(new BruteForce(trace).cuts().size()), true));
    }
  }

  @Test
  void countsPastSixtyFourBits() {
    assertThat(
            CutCount.count(BoundQuery.silentRun(1, 40, 50), Long.MAX_VALUE, Workers.inline())
                .count())
        .isEqualTo(BigInteger.valueOf(51).pow(40));
  }
}
