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
  private static final String EXCLUSIVE = "{\"init\":{\"mode\":{\"x\":\"exclusive\"}}}\n";

  @ParameterizedTest
  @CsvSource({
    "raft.toml, examples/raft, 0 questions",
    "two-phase-commit.toml, examples/bank, 0 questions",
    "money.toml, suites/fixtures/transfer, 1 question",
    "deadlock.toml, suites/fixtures/locks-in-order, 0 questions",
    "deadlock-detector.toml, suites/fixtures/victim-of-a-real-cycle, 0 questions",
    "deadlock-detector.toml, suites/fixtures/victim-aborted-on-two-servers, 0 questions",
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
          2 | {"set":{"mode":{"x":"exclusive","y":"exclusive"},"holder":{"x":"t1","y":"t2"},"t1_wants":"y","t2_wants":"x"}}
          0 | {"init":{"waits":{}}} {"set":{"mode":{"x":"exclusive"},"holder":{"x":"t1"}}}
          0 | {"set":{"mode":{"x":"exclusive"},"holder":{"x":"t1"},"waits":{"t2":"x"}}} {"set":{"holder":{"x":"t2"},"waits":{"t2":""}}} {"set":{"mode":null,"holder":{"x":""}}}
          0 | {"set":{"mode":{"5":"exclusive"},"holder":{"5":1},"waits":{"2":5}}} {"set":{"holder":{"5":2},"waits":{"2":0}}} {"set":{"mode":null,"holder":{"5":0}}}
          0 | {"set":{"mode":{"x":"exclusive"},"holder":{"x":"t1"}}} {"set":{"holder":{"x":"t2"},"waits":{"t1":"x"}}}
          0 | {"set":{"mode":{"0":"exclusive"},"holder":{"0":1},"waits":{"0":0}}} {"set":{"holder":{"0":0},"waits":{"0":null}}} {"set":{"holder":{"0":null}}} {"set":{"holder":{"0":2}}}
          0 | {"set":{"mode":{"x":"shared"},"holder":{"a":"t1","b":"t2"},"shares":{"a":"x","b":"x"}}} {"set":{"waits":{"t1":"x"}}}
          0 | {"set":{"mode":{"x":"shared"},"holder":{"a":"t1"},"shares":{"a":"x"},"waits":{"t2":"x"}}} {"set":{"waits":{"t1":"x"},"behind":{"t1":""}}}
          0 | {"set":{"mode":{"x":"shared"},"holder":{"a":"t1"},"shares":{"a":"x"},"waits":{"t2":"x"}}} {"set":{"waits":{"t1":"x"}}} {"set":{"waits":{"t1":null},"mode":{"x":"exclusive"}}}
          1 | {"set":{"mode":{"x":"shared"},"holder":{"a":"t1","b":"t3"},"shares":{"a":"x","b":"x"},"waits":{"t2":"x"}}} {"set":{"waits":{"t1":"x"}}}
          1 | {"set":{"mode":{"x":"exclusive"},"holder":{"x":"t1"}}} {"set":{"waits":{"t1":"x"}}}
          1 | {"set":{"holder":{"x":"t1","y":"t3"}}} {"set":{"holder":{"x":"t2"}}} {"set":{"waits":{"t3":"x","t1":"y"}}}
          1 | {"set":{"holder":{"x":"t1"},"waits":{"t2":"x"}}} {"set":{"waits":null}} {"set":{"holder":{"x":"t2","y":"t3"}}} {"set":{"waits":{"t3":"x","t1":"y"}}}
          1 | {"set":{"mode":{"y":"exclusive"},"holder":{"x":"t1","y":"t3"}}} {"set":{"holder":{"x":"t2"}}} {"set":{"waits":{"t3":"x","t1":"y"}}}
          1 | {"set":{"mode":{"x":"read","y":"exclusive"},"holder":{"x":"t1","y":"t3"}}} {"set":{"holder":{"x":"t2"}}} {"set":{"waits":{"t3":"x","t1":"y"}}}
          1 | {"set":{"mode":{"x":"shared","y":"exclusive"},"holder":{"g":"t1","y":"t3"},"shares":{"g":"x"}}} {"set":{"holder":{"g":"t2"}}} {"set":{"waits":{"t3":"x","t1":"y"}}}
          1 | {"set":{"holder":{"0":1,"8":3}}} {"set":{"holder":{"0":2}}} {"set":{"waits":{"3":0,"1":8}}}
          1 | {"set":{"mode":{"8":"exclusive"},"holder":{"7":0,"8":3}}} {"set":{"mode":{"7":"exclusive"},"holder":{"7":2}}} {"set":{"waits":{"3":7,"0":8}}}
          1 | {"set":{"mode":{"0":"shared","8":"exclusive"},"holder":{"8":3,"20":0,"21":2},"shares":{"20":0,"21":0}}} {"set":{"waits":{"3":0,"0":8}}}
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

  @ParameterizedTest
  @CsvSource({"register, register-clients-meet-twice, c2", "isolation, txns-chain-of-clients, c3"})
  void aSkewDoesNotVouchForAClientThatLogsNoTime(
      String suite, String fixture, String client, @TempDir Path run) throws IOException {
    try (var logs = Files.list(SUITES.resolve("fixtures").resolve(fixture))) {
      for (Path log : logs.toList()) {
        Files.copy(log, run.resolve(log.getFileName()));
      }
    }
    String file = "--suite=" + SUITES.resolve(suite + ".toml");
    assertThat(cutcheck("check", run, file, "--only=*_ordered", "--skew=10").exit()).isZero();
    Path log = run.resolve(client + ".jsonl");
    Files.writeString(log, Files.readString(log).replaceAll("\"ts\":[0-9]+,", ""));
    assertThat(cutcheck("check", run, file, "--only=*_ordered", "--skew=10").exit()).isOne();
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

  /**
   * The second client reads long after the first has written. They greet before, and part after.
   */
  @ParameterizedTest
  @CsvSource({
    "register, 0, inf, false, 1",
    "register, 1, inf, true, 1",
    "register, 0, 10, false, 1",
    "register, 1, 10, false, 0",
    "register, 0, 6000, false, 0",
    "register, 1, 6000, true, 0",
    "isolation, 0, inf, false, 1",
    "isolation, 0, inf, true, 1",
    "isolation, 1, inf, true, 1",
    "isolation, 0, 10, false, 1",
    "isolation, 1, 10, false, 0",
    "isolation, 0, 6000, true, 0"
  })
  void anEarlyMessageDoesNotOrderWhatFollows(
      String suite, int seen, String skew, boolean part, int exit, @TempDir Path run)
      throws IOException {
    String client =
        """
        {"ts":0,"send":[{"id":"hi#","to":"c@"}]}
        {"ts":0,"recv":["hi@"]}
        {"ts":%d,"label":"begin","set":{"txn":#,"read":{},"wrote":{}},"send":[{"id":"q#","to":"c#","data":{"kind":"%s","op":#,"key":"x","value":#}}]}
        {"ts":%1$d,"recv":["q#"],"send":[{"id":"a#","to":"c#","data":{"kind":"ok","op":#,"value":%d}}]}
        {"ts":%1$d,"recv":["a#"],"label":"commit","set":{"%s":{"x":%3$d}}}
        {"ts":9000}
        """;
    if (part) {
      client += "{\"send\":[{\"id\":\"bye#\",\"to\":\"c@\"}]}\n{\"recv\":[\"bye@\"]}";
    }
    Files.writeString(
        run.resolve("c1.jsonl"),
        client.formatted(100, "put", 1, "wrote").replace('#', '1').replace('@', '2'));
    Files.writeString(
        run.resolve("c2.jsonl"),
        client.formatted(5000, "get", seen, "read").replace('#', '2').replace('@', '1'));
    String only = suite.equals("register") ? "--only=*_some_schedule" : "--only=strict_*";
    Path file = SUITES.resolve(suite + ".toml");

    Ran checked = cutcheck("check", run, "--suite", file, only, "--only=*_ordered", "--skew", skew);

    assertThat(checked.exit()).as(checked.out()).isEqualTo(exit);
  }

  @ParameterizedTest
  @CsvSource({"register, *_some_schedule", "isolation, *"})
  void heartbeatsDoNotHideTheSkew(String suite, String only, @TempDir Path run) throws IOException {
    String operation =
        """
        {"ts":%d,"label":"begin","set":{"txn":#,"read":null,"wrote":null},"send":[{"id":"q#","to":"@","data":{"kind":"%s","op":#,"key":"x","value":%d}}]}
        {"recv":["q#"],"send":[{"id":"a#","to":"@","data":{"kind":"ok","op":#,"value":%3$d}}]}
        {"ts":%1$d,"recv":["a#"],"label":"commit","set":{"%4$s":{"x":%3$d}}}
        """;
    String beat = "{\"send\":[{\"id\":\"h%d.%d\",\"to\":\"c%d\"}]}\n{\"recv\":[\"h%1$d.%3$d\"]}\n";
    List<StringBuilder> logs = List.of(new StringBuilder(), new StringBuilder());
    for (int op = 2; op <= 60; op++) {
      boolean reads = op % 2 == 1;
      logs.get(op % 2)
          .append(
              operation
                  .formatted(10 * op, reads ? "get" : "put", op / 2, reads ? "read" : "wrote")
                  .replace("#", String.valueOf(op))
                  .replace("@", "c" + op % 2));
      if (op % 5 == 0) {
        logs.getFirst().append(beat.formatted(op, 0, 1));
        logs.getLast().append(beat.formatted(op, 1, 0));
      }
    }
    Files.writeString(run.resolve("c0.jsonl"), logs.getFirst());
    Files.writeString(run.resolve("c1.jsonl"), logs.getLast());
    String file = "--suite=" + SUITES.resolve(suite + ".toml");

    Ran checked = cutcheck("check", run, file, "--only=*_ordered", "--only", only, "--skew=100");

    assertThat(checked.exit()).as(checked.out()).isZero();
    assertThat(cutcheck("check", run, file, "--only=*_ordered").exit()).isOne();
  }

  /** c1 reads x at the first version, and commits with the second in its map. */
  @ParameterizedTest
  @CsvSource({
    "0, 0, select, serializability, 0",
    "0, 1, select, serializability, 1",
    "0, 1, select, snapshot_isolation, 1",
    "0, 1, select, read_committed, 0",
    "7, 1, select, read_committed, 1",
    "0, 1, begin, serializability, 0"
  })
  void eachReadOfTheAttemptThatCommitsCounts(
      int first, int second, String between, String level, int exit, @TempDir Path run)
      throws IOException {
    Files.writeString(
        run.resolve("c1.jsonl"),
        """
        {"label":"begin","set":{"txn":1}}
        {"label":"select","set":{"read":{"x":%d}}}
        {"label":"%s","set":{"read":null}}
        {"label":"commit","set":{"read":{"x":%d}}}
        {"end":4}
        """
            .formatted(first, between, second));
    Files.writeString(
        run.resolve("c2.jsonl"),
        """
        {"label":"begin","set":{"txn":2}}
        {"label":"commit","set":{"wrote":{"x":1}}}
        {"end":2}
        """);
    String suite = "--suite=" + SUITES.resolve("isolation.toml");

    Ran checked = cutcheck("check", run, suite, "--only=only_*", "--only", level, "--strict");

    assertThat(checked.exit()).as(checked.out()).isEqualTo(exit);
  }

  /** Nobody has read version 2, so it may never have been made. */
  @ParameterizedTest
  @CsvSource({"3, 0", "1, 1", "0, 1"})
  void aVersionInDoubtDoesNotHideTheNext(int seen, int exit, @TempDir Path run) throws IOException {
    Files.writeString(
        run.resolve("c1.jsonl"),
        """
        {"label":"begin","set":{"txn":1}}
        {"label":"commit","set":{"wrote":{"x":1}}}
        {"label":"begin","set":{"txn":2,"wrote":null}}
        {"label":"unknown","set":{"wrote":{"x":2}}}
        {"label":"begin","set":{"txn":3,"wrote":null}}
        {"label":"commit","set":{"wrote":{"x":3}}}
        {"label":"begin","set":{"txn":4,"wrote":null}}
        {"label":"commit","set":{"read":{"x":%d}}}
        {"end":8}
        """
            .formatted(seen));

    Ran checked = cutcheck("check", run, "--suite", SUITES.resolve("isolation.toml"), "--strict");

    assertThat(checked.exit()).as(checked.out()).isEqualTo(exit);
  }

  @Test
  void readingItsOwnWriteSaysNothingOfAnotherClaim(@TempDir Path run) throws IOException {
    Files.writeString(
        run.resolve("c1.jsonl"),
        """
        {"label":"begin","set":{"txn":1}}
        {"label":"commit","set":{"wrote":{"y":1}}}
        {"label":"begin","set":{"txn":2,"wrote":null}}
        {"label":"unknown","set":{"read":{"y":0},"wrote":{"x":1}}}
        {"label":"begin","set":{"txn":3,"read":null,"wrote":null}}
        {"label":"unknown","set":{"read":{"x":1},"wrote":{"x":1}}}
        """);

    Ran checked = cutcheck("check", run, "--suite", SUITES.resolve("isolation.toml"));

    assertThat(checked.exit()).as(checked.out()).isZero();
  }

  /** The banks are told of the transaction, and then asked to prepare without any fields. */
  @ParameterizedTest
  @CsvSource({"true, 0", "false, 1"})
  void aRequestToPrepareNeedsNoFields(boolean arrives, int exit, @TempDir Path run)
      throws IOException {
    String bank =
        """
        {"recv":["w#"],"set":{"txn":{"t1":""}}}
        {"recv":["p#"],"set":{"txn":{"t1":"prepared"}},"send":[{"id":"v#","to":"coordinator"}]}
        {"recv":["d#"],"set":{"txn":{"t1":"committed"}}}
        """;
    Files.writeString(run.resolve("bank-a.jsonl"), bank.replace('#', 'a'));
    Files.writeString(run.resolve("bank-b.jsonl"), arrives ? bank.replace('#', 'b') : "{}");
    Files.writeString(
        run.resolve("coordinator.jsonl"),
        """
        {"send":[{"id":"wa","to":"bank-a","data":{"kind":"work","txn":"t1"}},{"id":"wb","to":"bank-b","data":{"kind":"work","txn":"t1"}}]}
        {"send":[{"id":"pa","to":"bank-a"},{"id":"pb","to":"bank-b"}]}
        {"recv":["va"%s],"set":{"decision":{"t1":"commit"}},"send":[{"id":"da","to":"bank-a"},{"id":"db","to":"bank-b"}]}
        """
            .formatted(arrives ? ",\"vb\"" : ""));

    Ran checked = cutcheck("check", run, "--suite", SUITES.resolve("two-phase-commit.toml"));

    assertThat(checked.exit()).as(checked.out()).isEqualTo(exit);
  }

  @ParameterizedTest
  @CsvSource({"commit, 0", "committed, 0", "vote_request, 1"})
  void aDecisionIsNoUnknownRequestToPrepare(String kind, int exit, @TempDir Path run)
      throws IOException {
    Files.writeString(
        run.resolve("bank-a.jsonl"),
        """
        {"set":{"txn":{"t1":"prepared"}},"send":[{"id":"v","to":"coordinator"}]}
        {"recv":["d"],"set":{"txn":{"t1":"committed"}}}
        """);
    Files.writeString(
        run.resolve("coordinator.jsonl"),
        """
        {"recv":["v"],"set":{"decision":{"t1":"commit"}},"send":[{"id":"d","to":"bank-a","data":{"kind":"%s","txn":"t1"}}]}
        """
            .formatted(kind));

    Ran checked = cutcheck("check", run, "--suite", SUITES.resolve("two-phase-commit.toml"));

    assertThat(checked.exit()).as(checked.out()).isEqualTo(exit);
  }

  /** A request of another kind that is acted on later, and a vote on which the asker prepares. */
  @ParameterizedTest
  @CsvSource({"vote_request, active, 1", "prepare, prepared, 0"})
  void requestsToPrepareAreToldFromVotes(String kind, String phase, int exit, @TempDir Path run)
      throws IOException {
    Files.writeString(
        run.resolve("n1.jsonl"),
        """
        {"send":[{"id":"r","to":"n2","data":{"kind":"%s","txn":"t1"}}]}
        {"recv":["v"],"set":{"txn":{"t1":"%s"}}}
        """
            .formatted(kind, phase));
    Files.writeString(
        run.resolve("n2.jsonl"),
        """
        {"recv":["r"]}
        {"set":{"txn":{"t1":"prepared"}},"send":[{"id":"v","to":"n1","data":{"kind":"yes","txn":"t1"}}]}
        """);

    Ran checked =
        cutcheck(
            "check",
            run,
            "--suite=" + SUITES.resolve("two-phase-commit.toml"),
            "--only=tpc_requests_are_known",
            "--param=tpc_coordinators=n?",
            "--param=tpc_participants=" + (phase.equals("prepared") ? "n?" : "n2"));

    assertThat(checked.exit()).as(checked.out()).isEqualTo(exit);
  }

  @ParameterizedTest
  @CsvSource({"'', 0", "'\"reply\"', 1"})
  void aLaterSnapshotDoesNotExcuseAStaleEntry(String heard, int exit, @TempDir Path run)
      throws IOException {
    Files.writeString(
        run.resolve("n1.jsonl"),
        """
        {"set":{"role":"follower","log_term":{"1":1},"log_hash":{"1":11}}}
        {"set":{"commit":1,"applied":1,"state_hash":11,"log_term":null,"log_hash":null},"send":[{"id":"reply","to":"n2"}]}
        """);
    Files.writeString(
        run.resolve("n2.jsonl"),
        """
        {"set":{"role":"leader","log_term":{"1":2,"2":2},"log_hash":{"1":21,"2":22}}}
        {"set":{"commit":2,"applied":2,"state_hash":22}}
        {"recv":[%s],"set":{"log_term":{"1":null},"log_hash":{"1":null}}}
        """
            .formatted(heard));

    Ran checked =
        cutcheck("check", run, "--suite", SUITES.resolve("raft.toml"), "--only=*_machine_safety");

    assertThat(checked.exit()).as(checked.out()).isEqualTo(exit);
  }

  @Test
  void manyPlainHandoversAreDecided(@TempDir Path run) throws IOException {
    String handovers =
        """
        {"set":{"waits":{"t1":"x"}}} {"set":{"holder":{"x":"t1"},"waits":null}}
        {"set":{"waits":{"t2":"x"}}} {"set":{"holder":{"x":"t2"},"waits":null}}
        """;
    theDeadlockSuitesPassOnlyWhatTheyCanSee(0, EXCLUSIVE + handovers.repeat(7500), run);
  }

  @Test
  void thousandsOfLateGrantsAreDecided(@TempDir Path run) throws IOException {
    var log = new StringBuilder(EXCLUSIVE + "{\"set\":{\"holder\":{\"x\":\"t0\"}}}\n");
    String handover =
        """
        {"set":{"waits":{"t#":"x"}}} {"set":{"waits":{"t#":null}}} %s{"set":{"holder":{"x":"t#"}}}
        """;
    for (int count = 1; count < 3000; count++) {
      String gap = "{\"set\":{\"count\":%d}} ".formatted(count).repeat(8);
      log.append(handover.replace("#", String.valueOf(count % 5)).formatted(gap));
    }
    theDeadlockSuitesPassOnlyWhatTheyCanSee(0, log.toString(), run);
  }

  @ParameterizedTest
  @CsvSource({
    "60, 140, 0, 0",
    "60, 141, 0, 1",
    "-10, 210, 0, 1",
    "60, 140, 50, 0",
    "60, 140, 70, 1"
  })
  void theMoneySuiteTakesAMapOfAccounts(int left, int right, int floor, int code, @TempDir Path run)
      throws IOException {
    Files.writeString(
        run.resolve("bank.jsonl"),
        "{'init':{'accounts':{'a':100,'b':100}}}\n{'set':{'accounts':{'a':%d,'b':%d}}}\n{'end':1}\n"
            .formatted(left, right)
            .replace('\'', '"'));
    Ran checked =
        cutcheck(
            "check",
            run,
            "--strict",
            "--suite",
            SUITES.resolve("money.toml"),
            "--param=money_balance=-",
            "--param=money_accounts=accounts",
            "--param=money_floor=" + floor,
            "--only=*_conserved",
            "--only=*_overdraft");
    assertThat(checked.exit()).as(checked.out() + checked.err()).isEqualTo(code);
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
