package io.cutcheck.log;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import io.cutcheck.trace.transcode.ToJson;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Every run here is read back by cutcheck's own reader. */
@ParameterizedClass
@EnumSource(LogEncoding.class)
class ProcessLogTest {
  private static final String AWKWARD = "\"\\u\n\0é😀";

  @Parameter private LogEncoding encoding;
  @TempDir private Path folder;
  @TempDir private Path scratch;

  @Test
  void writesOnlyWhatChanged() throws Exception {
    try (RunLog run = create(folder)) {
      ProcessLog a = run.process("a", Map.of("term", 1)).useClock(() -> 7);
      a.set("term", 1L);
      a.event().set("term", 1).set("unit", TimeUnit.DAYS).set("txn", Map.of(1, "open")).log();
      a.event().put("txn", 2, "open").put("txn", 1, "open").remove("txn", 3).log();
      a.set("txn", Map.of("2", "open"));
      a.event().add("term", 2).log();
      a.crash("term", "unit");
    }
    assertLines(
        lines("a"),
        """
        {"init":{"term":1}}
        {"seq":1,"set":{"unit":"DAYS","txn":{"1":"open"}},"ts":7}
        {"seq":2,"set":{"txn":{"2":"open"}},"ts":7}
        {"seq":3,"set":{"txn":{"1":null}},"ts":7}
        {"seq":4,"set":{"term":3},"ts":7}
        {"seq":5,"label":"crash","set":{"txn":{"2":null}},"ts":7}
        {"end":5}
        """);
    assertThat(read().sealed()).isTrue();
  }

  @Test
  void manyThreadsGetOneOrderAndDuplicatesAreMarked() throws Exception {
    try (RunLog run = create(folder);
        ExecutorService threads = Executors.newFixedThreadPool(8)) {
      List<Future<?>> tasks = new ArrayList<>();
      for (int task = 0; task < 2_000; task++) {
        tasks.add(
            threads.submit(
                () -> {
                  Thread.currentThread().interrupt();
                  String id = run.process("a").event().add("sent", 1).send("b", Map.of("k", 1));
                  run.process("b").receive(id);
                  run.process("b").receive(id);
                }));
      }
      for (Future<?> task : tasks) {
        task.get();
      }
    }
    Trace trace = read();
    assertThat(trace.events().count()).isEqualTo(6_000);
    assertThat(IntStream.rangeClosed(0, 2_000))
        .allMatch(state -> trace.variables().get("sent").valueAt(0, state) == state);
  }

  @Test
  void aKilledProcessResumesItsLog() throws Exception {
    ProcessLog other = open(folder, "b", Map.of());
    String request = other.send("a");
    ProcessLog first = resume(folder, "a", Map.of("term", 1));
    other.receive(
        first.event().receive(request).set("leader", true).put("m", AWKWARD, AWKWARD).send("b"));
    tear("a", 2);

    ProcessLog second = resume(folder, "a", Map.of("term", 2, "m", Map.of(AWKWARD, AWKWARD)));
    other.receive(second.event().receive(request).send("b"));
    second.close();
    resume(folder, "a", Map.of(), "term");
    tear("a", 5);
    RunLog.seal(folder);

    assertThat(lines("a").lines().toList().get(2))
        .contains("restart", "\"leader\":false", "\"term\":2")
        .doesNotContain("\"m\"");
    assertThat(lines("a").lines().toList().get(4)).contains("restart").doesNotContain("term");
    assertThat(read().sealed()).isTrue();
    assertThat(read().events().count()).isEqualTo(7);
  }

  @Test
  void aLogThatIsLostAfterSealingIsNoticed() throws Exception {
    try (RunLog run = create(folder)) {
      run.process("a").set("x", 1);
      run.process("b").set("x", 1);
    }
    Files.delete(fileOf("b"));
    assertThatThrownBy(this::read).isInstanceOf(RejectedRun.class);
  }

  @Test
  void aRunThatLacksAnEventIsNeverSealed() throws Exception {
    RunLog run = create(folder);
    run.process("forgetful").event().set("leader", true);
    ProcessLog confused = run.process("confused", Map.of("x", 1));
    assertThatThrownBy(() -> confused.set("x", "one")).hasMessageContaining("another type");
    assertThatThrownBy(() -> confused.set("y", 1)).hasMessageContaining("lacks an event");
    assertThatThrownBy(run::close).hasStackTraceContaining("never ended with log()");
    assertThat(folder.resolve("manifest.json")).doesNotExist();
    assertThatThrownBy(this::read).hasMessageContaining("lacks an event");
  }

  @Test
  void mistakesAreRefusedWhereTheyAreMade() {
    RunLog run = create(folder);
    ProcessLog a = run.process("a");
    assertThatThrownBy(() -> run.process("../a")).hasMessageContaining("no process name");
    assertThatThrownBy(() -> run.process("a", Map.of())).hasMessageContaining("exists");
    assertThatThrownBy(() -> create(folder)).hasMessageContaining("an earlier run");
    run.close();
    assertThatThrownBy(() -> a.set("x", 0.5)).hasMessageContaining("x is a java.lang.Double");
    assertThatThrownBy(() -> a.send("a")).hasMessageContaining("closed");
  }

  @Test
  void anEventThatAnotherProgramLostStopsTheSeal() throws Exception {
    List<Consumer<Path>> programs =
        List.of(
            run -> {
              try (ProcessLog b = open(run, "b", Map.of())) {
                b.event().set("leader", true);
              }
            },
            run -> open(run, "b", Map.of()).set("until", 0.5),
            run -> open(run, "b", Map.of()).receive(""),
            run -> open(run, "b", Map.of()).send("a", Map.of("until", 0.5)),
            run -> open(run, "b", Map.of("x", 1)).set("x", "one"),
            run -> open(run, "b", Map.of("until", 0.5)));
    for (Consumer<Path> program : programs) {
      RunLog run = create(Files.createTempDirectory(folder, "run"));
      run.process("a").set("leader", true);
      assertThatThrownBy(() -> program.accept(run.folder())).isInstanceOf(RuntimeException.class);
      assertThatThrownBy(run::close).hasMessageContaining("lacks an event");
      assertThat(run.folder().resolve("manifest.json")).doesNotExist();
      assertThatThrownBy(() -> resume(run.folder(), "b", Map.of()))
          .hasMessageContaining("lacks an event");
    }
  }

  /** None of these programs closes its log, as if it had been killed. */
  @Test
  void soDoesOneThatWasLostToAnErrorOrLeftBehindByItsThread() throws Exception {
    List<Consumer<ProcessLog>> programs =
        List.of(
            b -> {
              b.useClock(
                  () -> {
                    throw new AssertionError("no time");
                  });
              assertThatThrownBy(() -> b.set("leader", true)).hasMessage("no time");
            },
            b -> assertThatThrownBy(() -> b.event().setAll(null).log()),
            b -> assertThatThrownBy(() -> b.event().reset(null).log()),
            b -> {
              b.event().set("leader", true);
              b.set("term", 2);
            });
    for (Consumer<ProcessLog> program : programs) {
      Path run = Files.createTempDirectory(folder, "run");
      program.accept(open(run, "b", Map.of()));
      assertThatThrownBy(() -> RunLog.seal(run)).hasMessageContaining("lacks an event");
    }
  }

  @Test
  void aLogThatItsRunHasOpenMayBeResumed() throws Exception {
    try (RunLog run = create(folder)) {
      run.process("a").set("x", 1);
      try (ProcessLog again = resume(folder, "a", Map.of())) {
        again.set("x", 2);
      }
    }
    assertThat(lines("a").lines().toList()).hasSize(5).endsWith("{\"end\":3}");
  }

  @Test
  void anEventMayBeEndedAfterALaterOne() {
    ProcessLog b = open(folder, "b", Map.of());
    PendingEvent first = b.event().set("x", 1);
    b.set("y", 1);
    first.log();
    RunLog.seal(folder);
  }

  @Test
  void butThatRemovesNoMarkOfAnEarlierLife() {
    for (boolean isLost : List.of(true, false)) {
      Path run = folder.resolve("run-" + isLost);
      ProcessLog first = open(run, "b", Map.of());
      if (!isLost) {
        first.event().set("leader", true);
        first.set("y", 1);
      }
      ProcessLog second = resume(run, "b", Map.of()).useClock(() -> 1);
      if (isLost) {
        assertThatThrownBy(() -> first.set("leader", 0.5)).isNotNull();
      }
      PendingEvent outer = second.event().set("x", 1);
      second.set("y", 2);
      outer.log();
      second.close();

      assertThatThrownBy(() -> RunLog.seal(run)).hasMessageContaining("lacks an event");
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aClosedLogKeepsNoDeletedFileOnTheDisk() throws Exception {
    try (RunLog run = create(folder)) {
      run.process("a").set("x", 1);
      assertThat(Files.readString(Path.of("/proc/self/maps"))).doesNotContain(folder.toString());
    }
  }

  @Test
  void anEventThatIsUsedAgainStopsTheSeal() throws Exception {
    ProcessLog a = open(folder, "a", Map.of());
    PendingEvent event = a.event().add("grants", 1);
    event.log();
    assertThatThrownBy(() -> event.add("grants", 1)).hasMessageContaining("logged already");

    assertThatThrownBy(() -> RunLog.seal(folder)).hasMessageContaining("a.jsonl.lacks-an-event");
  }

  @Test
  void aProgramThatExitsWithAnEventUnendedStopsTheSealWithoutClosingItsLog() throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    var program =
        new ProcessBuilder(
            java, "-cp", classes, Forgetful.class.getName(), folder + "", encoding + "");
    assertThat(program.start().waitFor()).isZero();

    assertThatThrownBy(() -> RunLog.seal(folder)).hasMessageContaining("b.jsonl.lacks-an-event");
    assertThat(folder.resolve("a.jsonl.lacks-an-event")).doesNotExist();

    Files.copy(fileOf("a"), scratch.resolve(fileOf("a").getFileName()));
    assertThat(Traces.read(RunSource.of(scratch)).events().count()).as("by itself").isOne();
  }

  @Test
  void andItsExitDoesNotWaitForALockThatItHoldsOnTheLog() throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    Process program =
        new ProcessBuilder(java, "-cp", classes, Hasty.class.getName(), folder + "", encoding + "")
            .start();
    try {
      assertThat(program.waitFor(2, TimeUnit.MINUTES)).isTrue();
    } finally {
      program.destroyForcibly();
    }

    assertThatThrownBy(() -> RunLog.seal(folder)).hasMessageContaining("a.jsonl.lacks-an-event");
  }

  static final class Hasty {
    public static void main(String[] arguments) {
      ProcessLog log =
          ProcessLog.open(Path.of(arguments[0]), "a", Map.of(), LogEncoding.valueOf(arguments[1]));
      synchronized (log) {
        log.event().set("leader", true);
        System.exit(0);
      }
    }
  }

  static final class Forgetful {
    public static void main(String[] arguments) {
      ProcessLog.open(Path.of(arguments[0]), "a", Map.of(), LogEncoding.valueOf(arguments[1]))
          .set("leader", true);
      ProcessLog.open(Path.of(arguments[0]), "b", Map.of(), LogEncoding.valueOf(arguments[1]))
          .event()
          .set("leader", true);
    }
  }

  @Test
  void aWholeLastLineNeedsNoLineBreak() throws Exception {
    String log = "{ \"init\": {\"x\": \"\"}}\n{\"set\":{\"x\":\"{\\\"{\"}}";
    Files.writeString(folder.resolve("a.jsonl"), log);
    Files.writeString(folder.resolve("b.jsonl"), log);
    Files.writeString(folder.resolve("c.jsonl"), "{\"seq\":1,\"label\":\"}\\\"}");
    resume(folder, "b", Map.of());
    RunLog.seal(folder);
    assertThat(lines("a")).isEqualTo(log);
    assertThat(read().events().count()).isEqualTo(3);
  }

  @Test
  void theLastOfSeparateLogsToEndWritesTheManifest() throws Exception {
    Path manifest = folder.resolve("manifest.json");
    Files.write(folder.resolve("core"), new byte[9]);
    ProcessLog a = open(folder, "a", Map.of());
    ProcessLog b = open(folder, "b", Map.of());
    a.set("x", 1);
    a.close();
    assertThat(manifest).as("while b lives, or if it was killed").doesNotExist();
    b.close();
    assertThat(read().sealed()).isTrue();

    ProcessLog resumed = resume(folder, "a", Map.of());
    assertThatThrownBy(this::read).hasMessageContaining("truncated");
    resumed.close();
    ProcessLog late = open(folder, "c", Map.of());
    assertThatThrownBy(this::read).hasMessageContaining("does not name process c");
    Files.delete(fileOf("b"));
    late.close();
    assertThat(manifest).hasContent("{\"processes\":{\"a\":2,\"b\":0,\"c\":0}}");
  }

  @Test
  void logsThatStartAndEndAtOnceAreAllInTheManifest() throws Exception {
    for (int round = 0; round < 200; round++) {
      Path run = folder.resolve("run" + round);
      try (ExecutorService threads = Executors.newFixedThreadPool(4)) {
        for (String name : List.of("a", "b", "c", "d")) {
          threads.execute(() -> open(run, name, Map.of()).close());
        }
      }
      assertThat(run.resolve("manifest.json"))
          .hasContent("{\"processes\":{\"a\":0,\"b\":0,\"c\":0,\"d\":0}}");
    }
  }

  @Test
  void sealingKeepsASkewExactly() throws Exception {
    Files.writeString(folder.resolve("manifest.json"), "{\"skew\": 1.00000000000000000001}");
    open(folder, "a", Map.of()).close();
    RunLog.seal(folder);

    assertThat(read().statedSkew().orElseThrow()).isEqualTo("1.00000000000000000001");
  }

  @Test
  void sealingForgetsNothingThatAManifestSays() throws Exception {
    Path manifest = folder.resolve("manifest.json");
    Files.writeString(
        manifest, "{ \"tags\": {\"t\": \"a\\tb\"},\n \"processes\": {\"a\": 5 , \"lost\": 1} }");
    open(folder, "a", Map.of()).set("x", 1);
    open(folder, "b", Map.of()).set("x", 1);
    RunLog.seal(folder);
    assertThat(manifest)
        .hasContent("{\"tags\":{\"t\":\"a\\u0009b\"},\"processes\":{\"a\":5,\"b\":1,\"lost\":1}}");
  }

  @Test
  void halvesOfSurrogatePairsStayDifferent() throws Exception {
    try (RunLog run = create(folder)) {
      run.process("a").set("x", "😀".substring(0, 1));
      run.process("b").set("x", "🤖".substring(0, 1));
    }
    var x = read().variables().get("x");
    assertThat(x.valueAt(0, 1)).isNotEqualTo(x.valueAt(1, 1));
  }

  @Test
  void aLogThatCouldNotBeStartedHasItsRunRejected() {
    for (String name : List.of("node 2", "a")) {
      try (RunLog run = create(folder.resolve(name))) {
        run.process("a").set("x", 1);
        assertThatThrownBy(() -> run.process(name, Map.of("x", 2))).isNotNull();
      }
      assertThatThrownBy(() -> Traces.read(RunSource.of(folder.resolve(name))))
          .hasMessageContaining("could not be started");
    }
  }

  @Test
  void unlessItsProgramThenResumesIt() {
    open(folder, "a", Map.of()).close();
    assertThatThrownBy(() -> open(folder, "a", Map.of())).isNotNull();
    resume(folder, "a", Map.of()).close();
    assertThat(folder.toFile().list())
        .containsExactlyInAnyOrder("a" + encoding.suffix, "manifest.json");
  }

  @Test
  void aDurableVariableThatIsNamedTwiceDoesNotKeepALogFromGoingOn() throws Exception {
    open(folder, "a", Map.of("term", 1)).close();
    resume(folder, "a", Map.of("term", 0), "term", "term").close();
    assertThat(lines("a")).contains("restart");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void anOpenLogTakesOneDescriptorAndItsTapeAnother() throws Exception {
    try (RunLog run = create(folder)) {
      run.process("a").set("x", 1);
      List<Path> open = new ArrayList<>();
      for (File descriptor : new File("/proc/self/fd").listFiles()) {
        open.add(descriptor.getCanonicalFile().toPath());
      }
      assertThat(open)
          .filteredOn(file -> file.startsWith(folder))
          .hasSize(encoding == LogEncoding.COLUMNS ? 2 : 1);
    }
  }

  @Test
  void anInterruptedThreadMayLogToAFolderThatWasMoved() throws Exception {
    ProcessLog log = open(scratch.resolve("before"), "a", Map.of());
    log.set("x", 1);
    Files.move(scratch.resolve("before"), folder, StandardCopyOption.REPLACE_EXISTING);
    Thread.currentThread().interrupt();
    log.set("x", 2);
    log.set("x", 3);

    assertThat(Thread.interrupted()).isTrue();
    assertThat(read().events().count()).isEqualTo(3);
    RunLog.seal(folder);
    assertThatThrownBy(log::close).hasMessageContaining("replaced or deleted");
  }

  @Test
  void aLogKeepsItsEncodingAndItsNameIsTakenInBoth() throws Exception {
    LogEncoding other = LogEncoding.values()[1 - encoding.ordinal()];
    open(folder, "a", Map.of()).close();
    assertThatThrownBy(() -> ProcessLog.open(folder, "a", Map.of(), other))
        .hasMessageContaining("exists");
    ProcessLog.resume(folder, "a", Map.of(), other).close();
    ProcessLog.open(folder, "b", Map.of(), other).close();

    assertThat(folder.toFile().list())
        .containsExactlyInAnyOrder("a" + encoding.suffix, "b" + other.suffix, "manifest.json");
    assertThat(read().events().count()).isOne();
  }

  @Test
  void aLogMayBeStartedOnAnInterruptedThread() throws Exception {
    Thread.currentThread().interrupt();
    ProcessLog.open(folder, "usual", Map.of()).close();
    open(folder, "a", Map.of()).close();

    assertThat(Thread.interrupted()).isTrue();
    assertThat(folder.resolve("usual.cut")).exists();
    assertThat(read().sealed()).isTrue();
  }

  @Test
  void anEventThatIsLeftBehindIsNoticedWhileOtherThreadsHaveSomeUnderWay() throws Exception {
    ProcessLog a = open(folder, "a", Map.of());
    List<PendingEvent> underWay = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      Thread.ofPlatform().start(() -> underWay.add(a.event().add("n", 1))).join();
    }
    PendingEvent first = a.event().set("x", 1);
    underWay.forEach(PendingEvent::log);
    assertThat(folder.toFile().list()).noneMatch(name -> name.endsWith(".jsonl.lacks-an-event"));
    a.set("y", 1);
    assertThatThrownBy(this::read).hasMessageContaining("lacks an event");
    first.log();
    a.close();
    assertThat(read().events().count()).isEqualTo(202);
  }

  private RunLog create(Path run) {
    return RunLog.create(run, encoding);
  }

  private ProcessLog open(Path run, String name, Map<String, ?> state) {
    return ProcessLog.open(run, name, state, encoding);
  }

  private ProcessLog resume(Path run, String name, Map<String, ?> state, String... durable) {
    return ProcessLog.resume(run, name, state, encoding, durable);
  }

  private Path fileOf(String process) {
    return folder.resolve(process + encoding.suffix);
  }

  /** As a kill does in the middle of a write. */
  private void tear(String process, int event) throws Exception {
    boolean isJson = encoding == LogEncoding.JSON_LINES;
    Files.writeString(
        fileOf(process), isJson ? "{\"seq\":" + event + ",\"se" : "@\0\0\0half a block", APPEND);
  }

  private String lines(String process) throws Exception {
    if (Files.exists(folder.resolve(process + ".jsonl"))) {
      return Files.readString(folder.resolve(process + ".jsonl"));
    }
    Path json = Files.createTempDirectory(scratch, "json");
    Traces.writeLogs(ToJson.convert(RunSource.of(folder), Limits.DEFAULT), Limits.DEFAULT, json);
    return Files.readString(json.resolve(process + ".jsonl"));
  }

  /** Columns keep no order of keys. */
  private void assertLines(String actual, String expected) throws Exception {
    var json = new ObjectMapper().readerFor(JsonNode.class);
    assertThat(json.readValues(actual).readAll()).isEqualTo(json.readValues(expected).readAll());
    if (encoding == LogEncoding.JSON_LINES) {
      assertThat(actual).isEqualTo(expected);
    }
  }

  private Trace read() throws Exception {
    return Traces.read(RunSource.of(folder));
  }

  @Test
  void anEventForAClosedLogIsMissedWhileTheRunGoesOn() {
    RunLog run = create(folder);
    run.process("a").close();

    assertThatThrownBy(() -> run.process("a").set("x", 1)).hasMessageContaining("is closed");
    assertThatThrownBy(run::close).hasMessageContaining("lacks an event");
    assertThatThrownBy(() -> RunLog.seal(folder)).hasMessageContaining("a.jsonl.lacks-an-event");
  }

  @Test
  void butNotAfterItsEnd() {
    RunLog run = create(folder);
    ProcessLog log = run.process("a");
    run.close();

    assertThatThrownBy(() -> log.set("x", 1)).hasMessageContaining("is closed");
    assertThat(folder.resolve("a.jsonl.lacks-an-event")).doesNotExist();
  }

  @Test
  void aRestartHasTheTimeOfTheClockThatIsSetAfterIt() throws Exception {
    open(folder, "a", Map.of("x", "é")).useClock(() -> 1).set("x", "");

    resume(folder, "a", Map.of("x", "é")).useClock(() -> 150).close();

    assertLines(
        String.join("\n", lines("a").lines().skip(2).toList()),
        "{\"seq\":2,\"label\":\"restart\",\"set\":{\"x\":\"é\"},\"ts\":150}\n{\"end\":2}");
    assertThat(read().sealed()).isTrue();
  }

  @Test
  void aRunIsNotSealedWithAnotherProgramsLogInPlaceOfItsOwn() throws Exception {
    RunLog run = create(folder);
    run.process("a").set("x", 1);
    Files.delete(fileOf("a"));
    open(folder, "a", Map.of()).close();

    assertThatThrownBy(run::close).hasMessageContaining("was replaced");
  }
}
