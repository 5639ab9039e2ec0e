package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.search.Workers;
import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.fit.LeastSkew;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomServices;
import io.cutcheck.testkit.Seeds;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Long histories that their timestamps order: many blocks of events, many keys, many clients. */
class TimedHistoriesTest {
  private static final CheckOptions PROOFS = CheckOptions.DEFAULT.withProofs(true);

  private record Call(int client, long began, long moment, long ended, int key, boolean writes) {}

  @ParameterizedTest
  @CsvSource({"definitely, 1", "possibly, 1", "definitely, 1000000007"})
  void aSoundOneHasOneProofOnAnyThreadsAndInAnySpelling(String mode, long unit) throws Exception {
    Trace trace = history(40_000, 6, 50, unit, false);
    Verdict alone = new Checker(trace).check(question(mode, ""), PROOFS);
    assertThat(alone.outcome().method()).isEqualTo("timestamps");
    assertThat(Certification.in(alone)).contains("confirmed in full");
    Verdict together =
        new Checker(trace).check(question(mode, ""), PROOFS.withWorkers(Workers.threads(3)));
    assertThat(proofOf(together)).isEqualTo(proofOf(alone));
    Verdict joined = new Checker(trace).check(question(mode, " and seq(e) > 0"), PROOFS);
    assertThat(Certification.in(joined)).contains("confirmed in full");
    assertThat(joined.outcome().method()).isEqualTo("timestamps");
  }

  @ParameterizedTest
  @CsvSource({"definitely", "possibly"})
  void aStaleReadOfOneKeyIsFound(String mode) throws Exception {
    Verdict verdict =
        new Checker(history(40_000, 6, 50, 1, true)).check(question(mode, ""), PROOFS);
    assertThat(verdict.status()).isEqualTo(Status.HELD);
    assertThat(verdict.outcome().anyWitness().orElseThrow().key().orElseThrow().texts())
        .containsExactly("0");
  }

  @Test
  void aStaleReadAmongFiftyClientsIsConfirmed() throws Exception {
    Verdict verdict =
        new Checker(history(5_000, 50, 1, 1, true)).check(question("definitely", ""), PROOFS);
    assertThat(verdict.status()).isEqualTo(Status.HELD);
    assertThat(Certification.in(verdict)).contains("confirmed in full");
  }

  @Test
  void aStaleReadAmongHundredsOfClientsIsConfirmed() throws Exception {
    Verdict verdict =
        new Checker(history(20_000, 300, 1, 1, true)).check(question("definitely", ""), PROOFS);
    assertThat(Certification.in(verdict)).contains("confirmed in full");
    assertThat(verdict.toJson()).contains("no order allows read(9)");
  }

  /** Timestamps that tie, have fractions, lie far apart, are missing or go back. */
  @Test
  void anyTimestampsAgreeWithBruteForce() {
    Set<String> methods = ConcurrentHashMap.newKeySet();
    Seeds.inParallel(
        LongStream.range(0, 150),
        seed -> {
          RandomRun run = retimed(RandomServices.small(seed), new Random(seed), (int) seed % 5);
          Trace trace = run.trace();
          Checker checker = new Checker(trace);
          RandomServices questions = new RandomServices(~seed);
          for (int asked = 0; asked < 6; asked++) {
            Question question = questions.next().withSkew(ClockSkew.of(LeastSkew.of(trace).skew()));
            Verdict verdict = checker.check(question, PROOFS);
            assertThat(verdict.status())
                .as("%s on %s", question.query().text(), run)
                .isEqualTo(new BruteForce(trace, question).status(question.query()));
            methods.add(seed % 5 + " " + verdict.outcome().method());
          }
        });
    assertThat(methods)
        .contains("0 timestamps", "1 timestamps", "2 timestamps", "3 timestamps", "4 orders");
  }

  private static RandomRun retimed(RandomRun run, Random random, int way) {
    Map<String, String> logs = new TreeMap<>(run.logs());
    logs.replaceAll(
        (_, log) ->
            Pattern.compile(",\"ts\":(\\d+)")
                .matcher(log)
                .replaceAll(
                    found -> {
                      long time = Long.parseLong(found.group(1));
                      return switch (way) {
                        case 0 -> ",\"ts\":" + time / 3;
                        case 1 -> ",\"ts\":" + time * 0.25;
                        case 2 -> ",\"ts\":" + (time - 5) * 1_000_000_007L;
                        case 3 -> random.nextInt(4) == 0 ? "" : found.group();
                        default -> ",\"ts\":" + (time + random.nextInt(4));
                      };
                    }));
    return new RandomRun(run.recipe() + ", retimed in way " + way, logs);
  }

  /** Their nodes are sums, products and choices, of an event and of the state before it. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "(prev(e).value, e.value * 2 - e.old) for e in events if label(e) != \"idle\" and e.value"
            + " != 0",
        "(-e.value, -1 - e.old if e.f in [\"read\", \"swap\"] else e.amount) for e in"
            + " events(\"n0\")",
        "((name(e), label(prev(e))), (name(prev(e)), e.f if e.key == \"y\" else label(e))) for e in"
            + " events if e.value not in [1]"
      })
  void edgesOfSingleEventsAgreeWithBruteForce(String edges) {
    Question question = Question.adHoc("possibly cycle(" + edges + ")");
    Set<Status> seen = EnumSet.noneOf(Status.class);
    for (int seed = 0; seed < 60; seed++) {
      Trace trace = RandomServices.run(seed, 3, 8).trace();
      Verdict verdict = new Checker(trace).check(question, PROOFS);
      assertThat(verdict.status())
          .as("seed %d", seed)
          .isEqualTo(new BruteForce(trace, question).status(question.query()));
      seen.add(verdict.status());
    }
    assertThat(seen).contains(Status.HELD, Status.NEVER_HELD);
  }

  private static String proofOf(Verdict verdict) {
    return new String(verdict.details().get("proof").toBytes(), StandardCharsets.UTF_8);
  }

  private static Question question(String mode, String more) {
    String generator =
        "(%s(e.key, e.value, prev(e), e) for e in events if label(e) == \"%<s\"" + more + ")";
    return Question.adHoc(
            "%s not linearizable(%s, %s)"
                .formatted(mode, generator.formatted("read"), generator.formatted("write")))
        .withSkew(ClockSkew.parse("0"));
  }

  /** No two events have one time. A stale read finds a value that was overwritten long before. */
  private static Trace history(int count, int clients, int keys, long unit, boolean isStale)
      throws Exception {
    Random random = new Random(count + clients);
    long[] now = new long[clients];
    List<Call> calls = new ArrayList<>();
    for (int at = 0; at < count; at++) {
      int client = at % clients;
      long began = now[client] + 1;
      now[client] = began + 2 + random.nextInt(4);
      long from = began * clients + client;
      long to = now[client] * clients + client;
      calls.add(
          new Call(
              client,
              from,
              random.nextLong(from + 1, to),
              to,
              random.nextInt(keys),
              random.nextBoolean()));
    }
    calls.sort(Comparator.comparingLong(Call::moment));
    int[] held = new int[keys];
    Map<String, StringBuilder> logs = new TreeMap<>();
    for (int at = 0; at < count; at++) {
      Call call = calls.get(at);
      boolean isFirst = at == count / 4;
      boolean isSecond = isStale && at == count * 3 / 4;
      int key = isFirst || isSecond ? 0 : call.key;
      boolean writes = isFirst || call.writes && !isSecond;
      held[key] = isFirst ? 9 : writes ? 1 + random.nextInt(5) : held[key];
      logs.computeIfAbsent("c" + call.client + ".jsonl", _ -> new StringBuilder())
          .append(
              "{\"ts\":%d}\n{\"ts\":%d,\"label\":\"%s\",\"set\":{\"key\":%d,\"value\":%d}}\n"
                  .formatted(
                      call.began * unit,
                      call.ended * unit,
                      writes ? "write" : "read",
                      key,
                      isSecond ? 9 : held[key]));
    }
    Map<String, String> texts = new TreeMap<>();
    logs.forEach((name, log) -> texts.put(name, log.toString()));
    return Traces.read(RunSource.ofLogs("run", texts));
  }
}
