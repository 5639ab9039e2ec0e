package io.cutcheck.verify.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.luben.zstd.Zstd;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Holds the checker's reading of column logs against its reading of JSON, and the engine's. */
class ColumnLogAuditTest {
  private static final int SEEDS = Integer.getInteger("runs", 300);

  @TempDir private Path scratch;

  @Test
  void aTraceOfEitherEncodingAgreesWithLogsOfTheOther() throws Exception {
    for (int seed = 0; seed < SEEDS; seed++) {
      RandomRun run = randomRun(seed);
      Path json = run.writeTo(scratch.resolve("json" + seed));
      Path columns = Files.createDirectory(scratch.resolve("columns" + seed));
      Random random = new Random(seed);
      for (Map.Entry<String, List<JsonNode>> log : linesIn(json).entrySet()) {
        byte[] bytes = EncodedLines.of(log.getValue(), () -> random.nextInt(4) == 0);
        switch (random.nextInt(5)) {
          case 0 -> Files.write(columns.resolve(log.getKey() + ".cut.zst"), Zstd.compress(bytes));
          case 1 ->
              Files.copy(
                  json.resolve(log.getKey() + ".jsonl"), columns.resolve(log.getKey() + ".jsonl"));
          default -> Files.write(columns.resolve(log.getKey() + ".cut"), bytes);
        }
      }
      Path tar = scratch.resolve(seed + ".tar");
      try (OutputStream out = Files.newOutputStream(tar)) {
        Traces.writeTar(RunSource.of(columns), out);
      }
      LogAudit.confirm(run.trace(), columns);
      LogAudit.confirm(run.trace(), tar);
      LogAudit.confirm(Traces.read(RunSource.of(columns)), json);
    }
  }

  @Test
  void whateverTheEngineMakesOfAChangedLogTheCheckerMakesOfItToo() throws Exception {
    int accepted = 0;
    int noticed = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Path run = Files.createDirectory(scratch.resolve("run" + seed));
      var logs =
          seed % 2 == 0
              ? awkwardLog(seed)
              : linesIn(randomRun(seed / 2).writeTo(scratch.resolve("json" + seed)));
      for (Map.Entry<String, List<JsonNode>> log : logs.entrySet()) {
        Files.write(
            run.resolve(log.getKey() + ".cut"), EncodedLines.of(log.getValue(), () -> false));
      }
      Trace unchanged = Traces.read(RunSource.of(run));
      LogAudit.confirm(unchanged, run);
      Path file = run.resolve(logs.keySet().iterator().next() + ".cut");
      byte[] sound = Files.readAllBytes(file);
      Random random = new Random(seed);
      for (int change = 0; change < 40; change++) {
        byte[] log = sound.clone();
        int at = 17 + random.nextInt(log.length - 17);
        log[at] =
            (byte) (random.nextBoolean() ? log[at] + random.nextInt(-2, 3) : random.nextInt());
        Files.write(file, EncodedLines.withRightChecksums(log));
        try {
          LogAudit.confirm(Traces.read(RunSource.of(run)), run);
        } catch (RejectedRun _) {
          continue;
        } catch (MisreadLogs e) {
          throw new AssertionError("seed " + seed + ", change " + change, e);
        }
        accepted++;
        try {
          LogAudit.confirm(unchanged, run);
        } catch (MisreadLogs _) {
          noticed++;
        }
      }
    }
    assertThat(accepted).isGreaterThan(4 * SEEDS);
    assertThat(noticed)
        .as("changes that the first trace does not pass for")
        .isGreaterThan(accepted / 2);
  }

  @Test
  void aFileThatWasNoLogInItsDayIsNotAuditedAsOne() throws Exception {
    RandomRun run = RandomRuns.small(1);
    Path folder = run.writeTo(scratch);
    Files.writeString(folder.resolve("notes.cut"), "where to cut");

    LogAudit.confirm(run.trace(), folder, false);
    assertThatThrownBy(() -> LogAudit.confirm(run.trace(), folder)).isInstanceOf(MisreadLogs.class);
  }

  private static RandomRun randomRun(int seed) {
    return seed % 2 == 0 ? RandomRuns.withHistory(seed) : RandomRuns.small(seed);
  }

  /** Without what would make its run invalid. */
  private static Map<String, List<JsonNode>> awkwardLog(int seed) {
    List<JsonNode> lines = new AwkwardLines(seed).lines(6);
    for (JsonNode line : lines) {
      ((ObjectNode) line).remove(List.of("recv", "recv_again"));
      for (int i = 0; i < line.path("send").size(); i++) {
        ObjectNode send = (ObjectNode) line.get("send").get(i);
        send.put("id", line.hashCode() + ":" + i + send.get("id").asText()).put("to", "a");
      }
      if (line.path(line.has("init") ? "init" : "set") instanceof ObjectNode state) {
        state.removeNulls();
      }
    }
    return Map.of("a", lines);
  }

  private static Map<String, List<JsonNode>> linesIn(Path folder) throws Exception {
    Map<String, List<JsonNode>> logs = new TreeMap<>();
    LogFiles.read(
        folder,
        new LogFiles.LogReader() {
          private List<JsonNode> lines;

          @Override
          public void startLog(String process) {
            lines = new ArrayList<>();
            logs.put(process, lines);
          }

          @Override
          public void addLine(JsonNode line) {
            if (line.has("meta")) {
              ((ObjectNode) line).put("meta", line.get("meta").toString());
            }
            lines.add(line);
          }

          @Override
          public void endLog() {}
        });
    return logs;
  }
}
