package io.cutcheck.verify;

import static io.cutcheck.verify.Finding.Level.IN_FULL;
import static io.cutcheck.verify.Finding.Level.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Modality;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.Schedule;
import io.cutcheck.query.Status;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.QueryClass;
import io.cutcheck.testkit.RandomQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Trace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** On small runs the checker confirms in full whatever is true, and refuses whatever is false. */
class AgainstBruteForceTest {
  private static final int RUNS = Integer.getInteger("runs", 250);
  private static final int QUERIES = 40;

  /** Some move by single steps, and some jump. */
  private static final List<String> QUANTITIES =
      List.of(
          "max(p.up for p in procs)",
          "min(p.up for p in procs)",
          "max(p.x for p in procs)",
          "min(p.x for p in procs)",
          "count(p.a for p in procs)",
          "sum(p.x for p in procs)",
          "count(true for m in inflight)");

  private interface Check {
    void on(Subject subject, Query query, Random random);
  }

  private record Subject(RandomRun run, Trace trace, BruteForce truth, Verifier verifier) {
    void expect(boolean isTrue, Query query, Outcome outcome) {
      Finding finding = verifier.verify(Verdicts.of(query, outcome), false);
      assertThat(finding.level())
          .as(() -> "%s of %s, %s, on %s".formatted(outcome, query.text(), finding, run))
          .isEqualTo(isTrue ? IN_FULL : REFUSED);
    }
  }

  @Test
  void settlesEveryClaimAboutAllCutsOrAllSchedules() throws Exception {
    forAll(
        (subject, query, _) -> {
          boolean held = subject.truth().status(query) == Status.HELD;
          if (query.modality() == Modality.POSSIBLY) {
            subject.expect(!held, query, Verdicts.NEVER_HELD);
            return;
          }
          subject.expect(!held, query, Verdicts.AVOIDABLE);
          subject.truth().cuts().stream()
              .filter(cut -> subject.truth().isTrue(query, cut))
              .findFirst()
              .ifPresent(cut -> subject.expect(held, query, Verdicts.held(subject.trace(), cut)));
        });
  }

  @Test
  void acceptsWitnessesAndRefusesTamperedOnes() throws Exception {
    forAll(
        (subject, given, random) -> {
          Query query = Queries.parse(given.text().replaceFirst("definitely", "possibly"));
          List<int[]> cuts = subject.truth().cuts();
          for (int tamperings = 0; tamperings < 3; tamperings++) {
            int[] cut = cuts.get(random.nextInt(cuts.size())).clone();
            cut[random.nextInt(cut.length)] += random.nextBoolean() ? tamperings : -tamperings;
            subject.expect(
                subject.truth().isWitness(query, cut), query, Verdicts.held(subject.trace(), cut));
          }
        });
  }

  @Test
  void acceptsSchedulesAndRefusesTamperedOnes() throws Exception {
    forAll(
        (subject, given, random) -> {
          Query query = Queries.parse(given.text().replaceFirst("possibly", "definitely"));
          List<Integer> steps = randomSchedule(subject, random);
          int step = random.nextInt(steps.size());
          switch (random.nextInt(8)) {
            case 0 -> steps.remove(step);
            case 1 -> steps.add(steps.get(step));
            case 2, 3 -> Collections.swap(steps, step, random.nextInt(steps.size()));
            default -> {}
          }
          Schedule.Builder turns = new Schedule.Builder();
          steps.forEach(process -> turns.run(process, 1));
          Schedule schedule = turns.build();
          subject.expect(
              subject.truth().avoids(query, schedule),
              query,
              Verdicts.avoidable(subject.trace(), schedule));
        });
  }

  private static List<Integer> randomSchedule(Subject subject, Random random) {
    int[] cut = new int[subject.trace().processNames().size()];
    List<Integer> steps = new ArrayList<>();
    while (steps.size() < subject.trace().events().count()) {
      int process = random.nextInt(cut.length);
      cut[process]++;
      if (subject.truth().isConsistent(cut)) {
        steps.add(process);
      } else {
        cut[process]--;
      }
    }
    return steps;
  }

  /** Half of the runs are read by the checker's own reader. */
  private void forAll(Check check) throws Exception {
    for (int seed = 0; seed < RUNS; seed++) {
      RandomRun run = seed % 25 == 0 ? RandomRuns.small(seed) : RandomRuns.tiny(seed);
      Trace trace = run.trace();
      Verifier verifier = new Verifier(trace);
      Subject subject = new Subject(run, trace, new BruteForce(trace), verifier);
      RandomQueries queries = new RandomQueries(seed);
      Random random = new Random(seed);
      QueryClass[] classes = QueryClass.values();
      for (String quantity : QUANTITIES) {
        String text = "definitely " + quantity + " == " + random.nextInt(-1, 5);
        check.on(subject, Queries.parse(text), random);
      }
      for (int i = 0; i < QUERIES; i++) {
        check.on(
            subject,
            Queries.parse(i < classes.length ? queries.next(classes[i]) : queries.next()),
            random);
      }
    }
  }
}
