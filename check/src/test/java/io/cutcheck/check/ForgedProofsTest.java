package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Json;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.Question;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.proof.Proof;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.QueryClass;
import io.cutcheck.testkit.RandomQueries;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.Finding;
import io.cutcheck.verify.Verifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Takes real proofs to claims that brute force says are false, as they are and altered at random.
 * All must be refused.
 */
@Tag("long")
class ForgedProofsTest {
  private static final int RUNS = Integer.getInteger("runs", 300);
  private static final CheckOptions WITH_PROOFS = CheckOptions.DEFAULT.withProofs(true);
  private static final Pattern THRESHOLD = Pattern.compile("(?<=[<>=] )-?[0-9]+");
  private static final Pattern NUMBER = Pattern.compile("-?[0-9]+");
  private static final Pattern KIND =
      Pattern.compile("(?<=\"step\":\")[a-z_]+|amounts(?=\":\\[[0-9])");
  private static final List<String> SUMS =
      List.of(
          "sum(m.credits for m in inflight)",
          "3 * sum(p.x for p in procs) - count(m.urgent for m in inflight)",
          "proc(\"n0\").b and sum(p.x for p in procs)",
          "not any(m.urgent for m in inflight) and sum(m.credits for m in inflight)",
          "proc(\"n0\").up <= proc(\"n1\").up and sum(-p.balance for p in procs)");

  private final Map<String, Integer> refused = new TreeMap<>();
  private Random random;

  private record Subject(RandomRun run, Trace trace, BruteForce truth, Verifier verifier) {
    static Subject of(RandomRun run) {
      Trace trace = run.trace();
      return new Subject(run, trace, new BruteForce(trace), new Verifier(trace));
    }
  }

  @Test
  void noProofOfAFalseClaimPasses() {
    for (int seed = 0; seed < RUNS; seed++) {
      random = new Random(seed);
      Subject subject = Subject.of(RandomRuns.tiny(seed));
      Checker checker = new Checker(subject.trace());
      List<String> queries = queries(subject, seed);
      List<Subject> neighbours =
          IntStream.range(0, 3).mapToObj(_ -> Subject.of(oneEventChanged(subject.run()))).toList();
      for (String text : queries) {
        Verdict verdict = checker.check(Question.adHoc(text), WITH_PROOFS);
        assertThat(subject.verifier().verify(verdict, true).level())
            .as("%s on %s", text, subject.run())
            .isEqualTo(Finding.Level.IN_FULL);
        if (verdict.details().get(Verifier.PROOF) instanceof Proof proof) {
          for (String moved : neighbouringThresholds(text)) {
            move("threshold", verdict, proof, moved, subject);
          }
          move("query", verdict, proof, queries.get(random.nextInt(queries.size())), subject);
          neighbours.forEach(neighbour -> move("run", verdict, proof, text, neighbour));
        }
      }
    }
    System.out.println("forged proofs refused: " + refused);
    assertThat(refused).containsKeys("threshold", "query", "run");
    assertThat(refused).containsKeys("sum_bounds", "amounts", "bottleneck", "cases");
  }

  /** Random queries, and sums at their exact peaks, where a flow has nothing to spare. */
  private static List<String> queries(Subject subject, int seed) {
    RandomQueries random = new RandomQueries(seed);
    List<String> queries = new ArrayList<>();
    for (QueryClass kind : QueryClass.values()) {
      queries.add(random.next(kind));
    }
    for (String sum : SUMS) {
      int peak = -20;
      while (new Checker(subject.trace())
              .check(Question.adHoc("possibly " + sum + " > " + peak), CheckOptions.DEFAULT)
              .outcome()
          instanceof Outcome.Held) {
        peak++;
      }
      queries.add("possibly " + sum + " > " + peak);
    }
    return queries;
  }

  private void move(String how, Verdict verdict, Proof proof, String text, Subject to) {
    Query query = Queries.parse(text);
    if (!Verifier.needsProof(query, verdict.status())
        || to.truth().status(query) == verdict.status()) {
      return;
    }
    Outcome outcome = verdict.outcome();
    if (outcome instanceof Outcome.Held) {
      // A good forger finds a new witness, so that only the proof can be at fault.
      int[] cut =
          to.truth().cuts().stream()
              .filter(it -> to.truth().isTrue(query, it))
              .findFirst()
              .orElse(null);
      if (cut == null) {
        return;
      }
      outcome = new Outcome.Held("forged", Outcome.Witness.of(to.trace().processNames(), cut));
    }
    String json = proof.toJson();
    for (int alterations = 0; alterations < 8; alterations++) {
      Verdict forged =
          new Verdict(
              "q",
              text,
              verdict.expect(),
              verdict.skew(),
              outcome,
              List.of(),
              Map.of(Verifier.PROOF, new Json.Raw(json)),
              Map.of());
      assertThat(to.verifier().verify(forged, true).level())
          .as(() -> forged.toJson() + " on " + to.run())
          .isEqualTo(Finding.Level.REFUSED);
      refused.merge(how, 1, Integer::sum);
      KIND.matcher(json).results().forEach(kind -> refused.merge(kind.group(), 1, Integer::sum));
      json = altered(json);
    }
  }

  /** One number of the proof is changed: an event, an amount, a bound, a factor or a span. */
  private String altered(String json) {
    List<MatchResult> numbers = NUMBER.matcher(json).results().toList();
    if (numbers.isEmpty()) {
      return json;
    }
    MatchResult number = numbers.get(random.nextInt(numbers.size()));
    long old = Long.parseLong(number.group());
    long now =
        switch (random.nextInt(4)) {
          case 0 -> old + 1;
          case 1 -> old - 1;
          case 2 -> -old;
          default -> Long.parseLong(numbers.get(random.nextInt(numbers.size())).group());
        };
    return json.substring(0, number.start()) + now + json.substring(number.end());
  }

  private static List<String> neighbouringThresholds(String text) {
    List<String> moved = new ArrayList<>();
    for (MatchResult number : THRESHOLD.matcher(text).results().toList()) {
      for (int step : new int[] {-1, 1}) {
        moved.add(
            text.substring(0, number.start())
                + (Long.parseLong(number.group()) + step)
                + text.substring(number.end()));
      }
    }
    return moved;
  }

  /** One event loses its receives, or has other values. */
  private RandomRun oneEventChanged(RandomRun run) {
    Map<String, String> logs = new TreeMap<>(run.logs());
    List<String> files =
        logs.keySet().stream().filter(file -> logs.get(file).contains("seq")).toList();
    String file = files.get(random.nextInt(files.size()));
    List<String> lines = new ArrayList<>(logs.get(file).lines().toList());
    int[] events =
        IntStream.range(0, lines.size()).filter(i -> lines.get(i).contains("seq")).toArray();
    int index = events[random.nextInt(events.length)];
    String line = lines.get(index);
    lines.set(
        index,
        line.contains("recv") && random.nextBoolean()
            ? line.replace("\"recv\"", "\"meta\"")
            : line.replaceAll("(?<=\"(x|credits)\":)-?[0-9]+", "6")
                .replaceAll("(?<=\"[ab]\":)(true|false)", String.valueOf(random.nextBoolean())));
    logs.put(file, String.join("\n", lines));
    return new RandomRun(run.recipe() + " with an event changed", logs);
  }
}
