package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The suites in {@code suites/}, which users include. */
class SharedSuitesTest {
  private static final Path SUITES = Ran.REPOSITORY.resolve("suites");

  @ParameterizedTest
  @CsvSource({
    "raft.toml, examples/raft, 0 questions",
    "two-phase-commit.toml, examples/bank, 0 questions",
    "money.toml, suites/fixtures/transfer, 1 question",
    "deadlock.toml, suites/fixtures/locks-in-order, 0 questions",
    "deadlock-detector.toml, suites/fixtures/victim-of-a-real-cycle, 0 questions",
    "isolation.toml, suites/fixtures/txns-in-turn, 0 questions",
    "register.toml, suites/fixtures/register-one-server, 0 questions"
  })
  void passesOnAHealthyRunAndFailsOnItsFixtures(String name, String healthy, String peaks) {
    Path suite = SUITES.resolve(name);
    Ran checked = cutcheck("check", Ran.REPOSITORY.resolve(healthy), "--suite", suite, "--strict");
    assertThat(checked.exit()).as(checked.out()).isZero();
    Ran tested = cutcheck("test", suite);
    assertThat(tested.exit()).as(tested.out()).isZero();
    assertThat(tested.out()).contains(peaks + " with no run").doesNotContain("warning");
  }

  /** In each, s1 has lost in a crash what shows the bug, before the other hears from it. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          log_matching               | {"log_term":{"1":1},"log_hash":{"1":7}} | s2     | {"log_term":{"1":1},"log_hash":{"1":8}}
          acknowledged_write_is_kept | {"applied":{"1":7}}                     | client | {"acknowledged":{"1":8}}
          """)
  void theSuiteForRatisSeesABugAcrossACrash(
      String question, String before, String other, String after, @TempDir Path run)
      throws IOException {
    Files.writeString(
        run.resolve("s1.jsonl"),
        """
        {"set":%s}
        {"set":%s,"send":[{"id":"m","to":"%s"}]}
        """
            .formatted(before, before.replaceAll(":\\d", ":null"), other));
    Files.writeString(run.resolve(other + ".jsonl"), "{\"recv\":[\"m\"],\"set\":" + after + "}");
    Path suite = Ran.REPOSITORY.resolve("examples/ratis/suite.toml");

    assertThat(cutcheck("check", run, "--suite", suite, "--only", question).exit()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"deadlock.toml, lock_waits", "deadlock-detector.toml, detector_waits"})
  void aMapOfWaitsUnderAnotherNameIsRefused(String name, String parameter, @TempDir Path run)
      throws IOException {
    Files.writeString(
        run.resolve("locks.jsonl"),
        """
        {"set":{"holder":{"1":7,"2":8},"waiting":{"7":2,"8":1}}}
        """);
    Path suite = SUITES.resolve(name);

    Ran refused = cutcheck("check", run, "--suite", suite);

    assertThat(refused.exit()).isEqualTo(2);
    assertThat(refused.out()).contains("no map \"waits\" in this run, which has \"waiting\"");
    assertThat(cutcheck("check", run, "--suite", suite, "--param", parameter + "=waiting").exit())
        .isOne();
  }

  @ParameterizedTest
  @CsvSource({
    "register.toml, register-swap-refused, old",
    "two-phase-commit.toml, commit-of-a-lost-prepare, txn"
  })
  void aFieldUnderAnotherNameIsRefused(
      String suite, String fixture, String field, @TempDir Path run) throws IOException {
    try (Stream<Path> logs = Files.list(SUITES.resolve("fixtures").resolve(fixture))) {
      for (Path log : logs.toList()) {
        Files.writeString(
            run.resolve(log.getFileName()),
            Files.readString(log).replace(",\"" + field + "\":", ",\"other\":"));
      }
    }

    Ran refused = cutcheck("check", run, "--suite", SUITES.resolve(suite));

    assertThat(refused.exit()).isEqualTo(2);
    assertThat(refused.out()).contains("these messages have \"other\"");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2 | {"set":{"holder":{"x":"t1","y":"t2"},"t1_wants":"y","t2_wants":"x"}}
          0 | {"init":{"waits":{}}} {"set":{"holder":{"x":"t1"}}}
          0 | {"set":{"holder":{"x":"t1"},"waits":{"t2":"x"}}} {"set":{"holder":{"x":"t2"},"waits":{"t2":""}}} {"set":{"holder":{"x":""}}}
          0 | {"set":{"holder":{"5":1},"waits":{"2":5}}} {"set":{"holder":{"5":2},"waits":{"2":0}}}
          0 | {"set":{"holder":{"x":"t1"}}} {"set":{"holder":{"x":"t2"},"waits":{"t1":"x"}}}
          1 | {"set":{"holder":{"x":"t1","y":"t3"}}} {"set":{"holder":{"x":"t2"}}} {"set":{"waits":{"t3":"x","t1":"y"}}}
          0 | {"set":{"holder":{"x":"t1","y":"t1"},"waits":{"t2":"x","t3":"y"}}} {"set":{"waits":{"t2":null,"t3":null}}} {"set":{"holder":{"x":"t2"}}} {"set":{"holder":{"y":"t3"}}}
          1 | {"set":{"holder":{"x":"t1"},"waits":{"t2":"x"}}} {"set":{"holder":{"x":"t2"},"waits":{"t2":null}}} {"set":{"holder":{"x":null}}} {"set":{"holder":{"x":"t1"}}} {"set":{"holder":{"x":"t2"}}}
          1 | {"set":{"holder":{"x":"t0"},"waits":{"t2":"x"}}} {"set":{"waits":{"t2":null}}} {"set":{"holder":{"x":null}}} {"set":{"holder":{"x":"t1"}}} {"set":{"holder":{"x":"t2"}}}
          1 | {"set":{"holder":{"x":"t1"},"waits":{"t2":"x"}}} {"set":{"waits":{"t2":null}}} {"set":{"holder":{"x":null}}} {"set":{"holder":{"x":"t1"}}} {} {} {} {} {} {"set":{"holder":{"x":"t2"}}}
          1 | {"set":{"holder":{"x":"t0"},"waits":{"t1":"x","t2":"x"}}} {"set":{"holder":{"x":"t1"},"waits":null}} {"set":{"holder":{"x":"t2"}}}
          0 | {"set":{"holder":{"x":"t1"},"waits":{"t2":"x"}}} {"set":{"waits":{"t2":null}}} {} {} {} {} {} {} {"set":{"holder":{"x":"t2"}}}
          1 | {"set":{"holder":{"0":1,"8":3}}} {"set":{"holder":{"0":2}}} {"set":{"waits":{"3":0,"1":8}}}
          1 | {"set":{"holder":{"7":0,"8":3}}} {"set":{"holder":{"7":2}}} {"set":{"waits":{"3":7,"0":8}}}
          0 | {"set":{"holder":{"0":1},"waits":{"0":0}}} {"set":{"holder":{"0":0},"waits":{"0":null}}} {"set":{"holder":{"0":null}}} {"set":{"holder":{"0":2}}}
          0 | {"set":{"holder":{"5":1},"waits":{"2":5}}} {"set":{"holder":{"5":0}}} {"set":{"holder":{"5":3}}}
          """)
  void theDeadlockSuitesPassOnlyWhatTheyCanSee(int exit, String lines, @TempDir Path run)
      throws IOException {
    Files.writeString(run.resolve("locks.jsonl"), lines.replace(' ', '\n'));
    for (String suite : List.of("deadlock.toml", "deadlock-detector.toml")) {
      Ran checked = cutcheck("check", run, "--suite", SUITES.resolve(suite));
      assertThat(checked.exit()).as(checked.out()).isEqualTo(exit);
      assertThat(checked.out()).doesNotContain("WARN");
    }
  }

  @Test
  void clientsThatNothingOrdersDoNotPass() {
    Path run = SUITES.resolve("fixtures/register-clients-alone");
    String suite = "--suite=" + SUITES.resolve("register.toml");
    assertThat(cutcheck("check", run, suite, "--only=*_ordered").exit()).isOne();
    assertThat(cutcheck("check", run, suite, "--only=*_ordered", "--skew=10", "--strict").exit())
        .isZero();
    assertThat(cutcheck("check", run, suite, "--only=*_some_schedule", "--skew=10").exit()).isOne();
  }

  @Test
  void oneOrderedPairDoesNotVouchForOtherClients(@TempDir Path run) throws IOException {
    String client =
        """
        {"send":[{"id":"q#","to":"c#","data":{"kind":"%s","op":#,"key":"x","value":#}}]%s}
        {"recv":["q#"],"send":[{"id":"a#","to":"c#","data":{"kind":"ok","op":#,"value":%d}}]}
        {"recv":["a#"]}
        """;
    String go = "{\"send\":[{\"id\":\"go2\",\"to\":\"c2\"},{\"id\":\"go3\",\"to\":\"c3\"}]}";
    String told = ",\"recv\":[\"go#\"]";
    Files.writeString(
        run.resolve("c1.jsonl"), client.formatted("put", "", 1).replace('#', '1') + go);
    Files.writeString(run.resolve("c2.jsonl"), client.formatted("put", told, 2).replace('#', '2'));
    Files.writeString(run.resolve("c3.jsonl"), client.formatted("get", told, 1).replace('#', '3'));
    String suite = "--suite=" + SUITES.resolve("register.toml");
    assertThat(cutcheck("check", run, suite, "--only=*_ordered").exit()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"0, inf, 1", "0, 10, 1", "1, 10, 0"})
  void strictSerializabilityNeedsOrderedClients(int seen, String skew, int exit, @TempDir Path run)
      throws IOException {
    String client =
        """
        {"ts":%d,"label":"begin","set":{"txn":"t%1$d","read":{},"wrote":{}}}
        {"ts":%1$d,"label":"commit","set":{"%s":{"x":%d}}}
        """;
    Files.writeString(run.resolve("c1.jsonl"), client.formatted(0, "wrote", 1));
    Files.writeString(run.resolve("c2.jsonl"), client.formatted(5000, "read", seen));
    String suite = "--suite=" + SUITES.resolve("isolation.toml");
    assertThat(cutcheck("check", run, suite, "--only=strict_*", "--skew=" + skew).exit())
        .isEqualTo(exit);
    assertThat(cutcheck("check", run, suite, "--only=only_*", "--only=serial*").exit()).isZero();
  }

  @Test
  void thousandsOfLateGrantsAreDecided(@TempDir Path run) throws IOException {
    String handovers =
        """
        {"set":{"holder":{"x":"t1"},"waits":{"t2":"x"}}} {"set":{"waits":null}} {}
        {"set":{"holder":{"x":"t2"},"waits":{"t1":"x"}}} {"set":{"waits":null}} {}
        """;
    theDeadlockSuitesPassOnlyWhatTheyCanSee(0, handovers.repeat(1500), run);
  }

  @Test
  void aLongRunOfOrderedClientsPassesTheRegisterSuite(@TempDir Path run) throws IOException {
    var logs = new HashMap<String, StringBuilder>();
    int[] values = new int[3];
    for (int op = 1; op <= 20_000; op++) {
      String client = "c" + op % 5;
      int key = op % 3;
      values[key] = op % 2 == 0 ? op : values[key];
      logs.computeIfAbsent(client, _ -> new StringBuilder())
          .append(
              """
              {"send":[{"id":"q%d","to":"s","data":{"kind":"%s","op":%1$d,"key":"k%d","value":%1$d}}]}
              {"recv":["a%1$d"]}
              """
                  .formatted(op, op % 2 == 0 ? "put" : "get", key));
      logs.computeIfAbsent("s", _ -> new StringBuilder())
          .append(
              """
              {"recv":["q%d"],"send":[{"id":"a%1$d","to":"%s","data":{"kind":"ok","op":%1$d,"value":%d}}]}
              """
                  .formatted(op, client, values[key]));
    }
    for (var log : logs.entrySet()) {
      Files.writeString(run.resolve(log.getKey() + ".jsonl"), log.getValue());
    }

    Ran checked = cutcheck("check", run, "--suite", SUITES.resolve("register.toml"));
    assertThat(checked.exit()).as(checked.out()).isZero();
  }

  @Test
  void allCanBeIncludedAtOnceUnderOtherNames(@TempDir Path folder) throws IOException {
    Path run = Files.createDirectory(folder.resolve("run"));
    try (Stream<Path> logs = Files.list(SUITES.resolve("fixtures/raft-amnesia"))) {
      for (Path log : logs.toList()) {
        String renamed = Files.readString(log).replace("\"term\"", "\"epoch\"");
        Files.writeString(run.resolve(log.getFileName()), renamed.replace("leader", "boss"));
      }
    }
    Path suite =
        Files.writeString(
            folder.resolve("suite.toml"),
            """
            include = ['%s/raft.toml', '%1$s/two-phase-commit.toml', '%1$s/money.toml']
            [params]
            raft_term = "epoch"
            raft_leader = "boss"
            """
                .formatted(SUITES));
    assertThat(cutcheck("check", run, "--suite", suite, "--only", "raft_*").out())
        .endsWith("3 as expected, 7 failed\n");
  }
}
