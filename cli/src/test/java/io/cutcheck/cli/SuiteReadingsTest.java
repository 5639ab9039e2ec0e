package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Logs that the shipped suites and recipes could read in two ways. */
class SuiteReadingsTest {
  private static final Path SUITES = Ran.REPOSITORY.resolve("suites");
  private static final Path MACHINES = Ran.REPOSITORY.resolve("examples/machines/suite.toml");

  @TempDir private Path folder;

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 0"})
  void twoSwapsWinOnlyInAStoreThatHasNoOtherAnswer(boolean onlyValues, int exit) {
    Ran checked =
        cutcheck(
            "check",
            SUITES.resolve("fixtures/register-two-winning-swaps"),
            "--suite",
            SUITES.resolve("register.toml"),
            "--param",
            "reg_only_values=" + onlyValues);
    assertThat(checked.exit()).as(checked.out()).isEqualTo(exit);
  }

  @ParameterizedTest
  @CsvSource({"commit, committed, 0", "abort, aborted, 0", "commit, aborted, 1", "abort, other, 1"})
  void aDecisionIsComparedByItsMeaning(String first, String second, int exit) throws IOException {
    String line = "{\"set\":{\"decision\":{\"t1\":\"%s\"}}}\n";
    Files.writeString(
        folder.resolve("coordinator.jsonl"), line.formatted(first) + line.formatted(second));
    Ran checked =
        cutcheck(
            "check",
            folder,
            "--suite",
            SUITES.resolve("two-phase-commit.toml"),
            "--only=tpc_decision_is_final");
    assertThat(checked.exit()).as(checked.out()).isEqualTo(exit);
  }

  @Test
  void theRecipeForRaftNeedsAMessageForASnapshot() throws Exception {
    Ran checked =
        cutcheck(
            "check",
            SUITES.resolve("fixtures/raft-snapshot-never-sent"),
            "--suite",
            recipe("state_machine_safety"),
            "--only=state_machine_safety");
    assertThat(checked.exit()).as(checked.out()).isOne();
  }

  /** All the calls are retries of one request. */
  @ParameterizedTest
  @CsvSource({
    "11, 1, 1, 1",
    "11, 1, 0, 1",
    "4, 3, 1, 1",
    "10, 1, 1, 0",
    "30, 1, 100, 0",
    "5, 2, 0, 0"
  })
  void theRateLimitCountsEveryCall(int events, int callsEach, int pause, int exit)
      throws Exception {
    StringBuilder log = new StringBuilder();
    for (int event = 0; event < events; event++) {
      log.append("{\"ts\":%d,\"send\":[".formatted(event * pause));
      for (int call = 0; call < callsEach; call++) {
        log.append(call == 0 ? "" : ",")
            .append(
                "{\"id\":\"m%d.%d\",\"to\":\"client-1\",\"data\":{\"kind\":\"call\",\"request\":1}}"
                    .formatted(event, call));
      }
      log.append("]}\n");
    }
    Path run = Files.createDirectory(folder.resolve("run"));
    Files.writeString(run.resolve("client-1.jsonl"), log);
    Ran checked = cutcheck("check", run, "--suite", recipe("rate_limit"));
    assertThat(checked.exit()).as(checked.out()).isEqualTo(exit);
  }

  /**
   * In a line, "call s 1" sends a request to a server, and "got 1" receives the first call's reply.
   */
  @ParameterizedTest
  @CsvSource({
    "call s 1; got 1, answered*, 0",
    "call s 1; got 1 + call s 1, answered*, 1",
    "call s 1; got 1 + call t 1; got 2, answered*, 0",
    "call s 1 + call t 1; got 1, answered*, 1",
    "call s 1; call t 1; got 2, answered*, 1",
    "call s 1; call s 1; got 2, answered*, 0"
  })
  void aReplyStandsForNoOtherCall(String lines, String only, int exit) throws IOException {
    assertThat(checkCalls(lines, only)).isEqualTo(exit);
  }

  @Test
  void thePercentileIsOfRepliesAndNotOfEvents() throws IOException {
    String slow = "call s 1 + call s 2 + call s 3";
    String quick =
        IntStream.range(4, 204)
            .mapToObj(it -> "; call s %d; got %1$d".formatted(it))
            .collect(Collectors.joining());
    assertThat(checkCalls(slow + quick + "; got 1 + got 2 + got 3", "p99_limit")).isOne();
  }

  @ParameterizedTest
  @CsvSource({"open, probing, 0", "probing, closed, 0", "open, closed, 1", "closed, probing, 1"})
  void aBreakerStartsAsItsLogSays(String first, String second, int exit) throws IOException {
    Files.writeString(
        folder.resolve("server-1.jsonl"),
        "{\"init\":{\"breaker\":\"%s\"}}\n{\"set\":{\"breaker\":\"%s\"}}\n"
            .formatted(first, second));
    assertThat(cutcheck("check", folder, "--suite", MACHINES, "--only=breaker*").exit())
        .isEqualTo(exit);
  }

  private int checkCalls(String lines, String only) throws IOException {
    String message = "{\"id\":\"%s\",\"to\":\"%s\",\"data\":{\"kind\":\"%s\",\"request\":%s}}";
    Map<String, StringBuilder> logs = new HashMap<>();
    int calls = 0;
    int time = 0;
    for (String line : lines.split("; ")) {
      List<String> sends = new ArrayList<>();
      List<String> receipts = new ArrayList<>();
      for (String step : line.split(" \\+ ")) {
        String[] words = step.split(" ");
        if (words[0].equals("got")) {
          receipts.add("\"r" + words[1] + "\"");
          continue;
        }
        calls++;
        sends.add(message.formatted("c" + calls, words[1], "call", words[2]));
        logs.computeIfAbsent(words[1], _ -> new StringBuilder())
            .append(
                "{\"recv\":[\"c%d\"],\"send\":[%s]}\n"
                    .formatted(calls, message.formatted("r" + calls, "client", "reply", words[2])));
      }
      time++;
      logs.computeIfAbsent("client", _ -> new StringBuilder())
          .append("{\"ts\":%d,\"recv\":%s,\"send\":%s}\n".formatted(time, receipts, sends));
    }
    for (Map.Entry<String, StringBuilder> log : logs.entrySet()) {
      Files.writeString(folder.resolve(log.getKey() + ".jsonl"), log.getValue());
    }
    return cutcheck("check", folder, "--suite", MACHINES, "--only", only).exit();
  }

  private Path recipe(String question) throws Exception {
    return Files.writeString(
        folder.resolve("recipe.toml"),
        Document.read("docs/cookbook.md").blocks().stream()
            .map(Document.Block::text)
            .filter(it -> it.contains("[" + question + "]"))
            .findFirst()
            .orElseThrow());
  }
}
