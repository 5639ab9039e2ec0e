package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.query.Json;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.proof.Gap;
import io.cutcheck.query.proof.Proof;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import io.cutcheck.verify.run.LogAudit;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.run.RunDigest;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reports of generated runs, held against their raw logs. */
@Execution(ExecutionMode.CONCURRENT)
class VerifyCommandTest {
  @TempDir Path scratch;

  @ParameterizedTest
  @ValueSource(strings = {"payments", "lopsided", "chain", "silent", "flood"})
  void everyVerdictIsConfirmedInFull(String shape) throws IOException {
    Path run = generate("run", "--shape=" + shape, "--zstd");
    Ran verified = verify(run, report(run, "--proofs"), "--strict");
    assertThat(verified.out()).endsWith("\n32 confirmed in full\n");
    assertThat(verified.exit()).isZero();
  }

  @Test
  void aTarIsAsGoodAsAFolder() throws IOException {
    Path tar = generate("run.tar");
    assertThat(verify(tar, report(generate("run"), "--proofs"), "--strict").exit()).isZero();
  }

  @Test
  void aSecondFrameThatIsCutOffIsRefused() throws Exception {
    Path run = generate("run", "--zstd");
    String report = report(run, "--proofs");
    Trace whole = Traces.read(RunSource.of(run));
    Path log = run.resolve("n0.jsonl.zst");
    Files.write(log, Arrays.copyOf(Files.readAllBytes(log), 7), StandardOpenOption.APPEND);
    Ran verified = verify(run, report);
    assertThat(verified.out()).contains("the logs are no run");
    assertThatThrownBy(() -> LogAudit.confirm(whole, run)).hasMessageContaining("cut off");
    assertThat(verified.exit()).isOne();
  }

  @Test
  void anOlderReportOfARunWithAnUnreadLogIsNeitherRefusedNorConfirmed() throws IOException {
    Path run = generate("run");
    String report = report(run, "--proofs");
    Files.copy(run.resolve("n0.jsonl"), run.resolve("other.json"));

    assertThat(verify(run, report).exit()).isOne();
    assertThat(verify(run, ofAnOlderEngine(report), "--strict").exit()).isGreaterThan(1);
  }

  @Test
  void certifiedVerdictsSaySo() {
    Path run = generate("run");
    assertThat(report(run).split("\"certified\":\"confirmed in full\"")).hasSize(33);
    assertThat(report(run, "--no-certify")).doesNotContain("certified");
    assertThat(cutcheck("check", run, "--query", "possibly false", "--certify", "--json").out())
        .contains("confirmed in full");
  }

  @Test
  void aReportWithoutProofsIsVerifiedAsFarAsItCanBe() throws IOException {
    Path run = generate("run");
    Ran verified = verify(run, report(run));
    assertThat(verified.exit()).isZero();
    assertThat(verified.out()).contains("confirmed in full: by its witness");
  }

  @Test
  void tamperedReportsAreRefused() throws IOException {
    Path run = generate("run");
    String report = report(run, "--proofs");
    List<String> tampered =
        List.of(
            report.replaceFirst("\"proof\":", "\"other\":"),
            report.replaceFirst("\"schedule\":", "\"other\":"),
            report.replaceFirst("\"witness\":", "\"other\":"),
            report.replaceFirst("(\"schedule\":\\[\\[\"[^\"]+\",)", "$11"),
            report.replaceFirst("\"cut\":\\{\"", "\"cut\":{\"stranger"),
            report.replaceFirst("\"status\":\"held\"", "\"status\":\"never_held\""),
            report.replaceFirst("\"amounts\":\\[", "\"amounts\":[-"),
            report.replaceFirst("\"events\":", "\"events\":1"),
            report.substring(0, report.length() / 2));
    for (int index = 0; index < tampered.size(); index++) {
      Ran verified = verify(run, tampered.get(index));
      assertThat(verified.exit()).as("tampering " + index).isEqualTo(1);
      assertThat(verified.out()).contains("REFUSED");
    }
  }

  @ParameterizedTest
  @EnumSource(names = "TOO_LARGE", mode = EnumSource.Mode.EXCLUDE)
  void brokenLogsConfirmARejectionAndNoVerdict(Problem.Code code) throws IOException {
    Path broken = generate("broken", "--broken=" + code);
    Ran rejection =
        verify(broken, cutcheck("check", broken, "--query", "possibly true", "--json").out());
    assertThat(rejection.out()).contains("confirmed in part");
    assertThat(rejection.exit()).isZero();
    Ran verdicts = verify(broken, report(generate("run")));
    assertThat(verdicts.out()).contains("the logs are no run");
    assertThat(verdicts.exit()).isEqualTo(1);
  }

  @Test
  void readsGzipInSeveralMembersAndHoldsLogsToTheManifest() throws IOException {
    Path run = Files.createDirectory(scratch.resolve("run"));
    try (OutputStream file = Files.newOutputStream(run.resolve("a.jsonl.gz"))) {
      for (String line : List.of("{\"meta\":{\"k\":[1e999,null]}}\n\n", "{\"set\":{\"x\":true}}")) {
        GZIPOutputStream member = new GZIPOutputStream(file);
        member.write(line.getBytes(UTF_8));
        member.finish();
      }
    }
    Files.writeString(run.resolve("manifest.json"), "{\"processes\": {\"a\": 2}}");
    String report = cutcheck("check", run, "--query", "possibly proc(\"a\").x", "--json").out();
    assertThat(verify(run, report, "--strict").exit()).isZero();
    Files.writeString(run.resolve("manifest.json"), "{\"processes\": {\"a\": 2, \"b\": 0}}");
    assertThat(verify(run, report).exit()).isEqualTo(1);
  }

  @Test
  void aReportWithoutVerdictsConfirmsNothing() throws IOException {
    Path run = generate("run");
    String empty = report(run).replaceFirst("\"verdicts\":\\[.*\\]", "\"verdicts\":[]");
    assertThat(verify(run, empty, "--strict").exit()).isEqualTo(3);
    assertThat(verify(run, empty, "--suite=" + run.resolve("suite.toml")).exit()).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "any(dst(m) == \"n01\" for m in inflight)",
        "any(name(p) in [\"n01\"] for p in procs)",
        "proc(\"n01\").x > 1",
        "any(p.x > 9 for p in procs(\"m*\"))",
        "any(p.x == \"one\" for p in procs)",
        "any(p.x and false for p in procs)",
        "any(p.x * 9223372036854775807 * 2 < 0 and false for p in procs)"
      })
  void noVerdictOnAnInvalidQueryIsConfirmed(String predicate) throws IOException {
    Path run = runOfOneEvent();
    String query = "possibly " + predicate;
    assertThat(cutcheck("check", run, "--query", query).exit()).isEqualTo(2);
    String honest = cutcheck("check", run, "--query", "possibly false", "--json", "--proofs").out();
    Ran verified = verify(run, honest.replace("\"possibly false\"", Json.quote(query)));
    assertThat(verified.out()).contains("REFUSED: the query is invalid");
    assertThat(verified.exit()).isOne();
  }

  @Test
  void beforeVersion4OnlyTheSuiteShowedThatANameMayBeUnset() throws IOException {
    Path run = runOfOneEvent();
    String question = "[q]\nquery = 'possibly any(p.y for p in procs)'\n";
    Path suite = Files.writeString(run.resolve("suite.toml"), question + "unset = { y = false }");
    assertThat(verify(run, report(run, "--proofs"), "--strict").exit()).isZero();
    String report = asOfVersion3(report(run, "--proofs"));
    assertThat(verify(run, report).out()).contains("confirmed in part");
    assertThat(verify(run, report, "--strict", "--suite=" + suite).exit()).isZero();
    Files.writeString(suite, question);
    assertThat(verify(run, report, "--suite=" + suite).exit()).isOne();
  }

  @Test
  void aVerdictThatRestsOnTheTypeOfAnUnsetKeyIsNotRefusedWithoutTheSuite() throws IOException {
    Path run = runOfOneEvent();
    Files.writeString(run.resolve("n1.jsonl"), "{\"set\":{\"m\":{\"0\":true}}}");
    String question = "[q]\nquery = 'possibly any(p.m[p.key] for p in procs)'\n";
    Path suite = Files.writeString(run.resolve("suite.toml"), question + "unset = { key = '' }");
    assertThat(verify(run, report(run), "--strict").exit()).isZero();
    String report = asOfVersion3(report(run));
    assertThat(verify(run, report).out()).contains("not confirmed", "give --suite");
    assertThat(verify(run, report).exit()).isZero();
    assertThat(verify(run, report, "--strict").exit()).isNotZero();
    assertThat(verify(run, report, "--strict", "--suite=" + suite).exit()).isZero();
    Files.writeString(suite, question + "unset = { key = 0 }");
    assertThat(verify(run, report, "--suite=" + suite).out()).contains("REFUSED");
  }

  @Test
  void butOneThatIsFalseWhateverThatTypeDoesNotPass() throws IOException {
    Path run = runOfOneEvent();
    Files.writeString(run.resolve("n1.jsonl"), "{\"set\":{\"m\":{\"a\":true}}}");
    String question = "[q]\nquery = 'possibly any(p.m[p.key] for p in procs)'\n";
    Files.writeString(run.resolve("suite.toml"), question + "unset = { key = '' }");
    String sound = report(run);
    assertThat(verify(run, sound).exit()).isZero();

    String forged = sound.replace("p.m[p.key]", "p.m[p.key] or true");

    assertThat(verify(run, forged).exit()).isOne();
    assertThat(verify(run, asOfVersion3(forged)).exit()).isEqualTo(3);
  }

  private static String asOfVersion3(String report) {
    return report
        .replace("\"engine\":\"" + Report.ENGINE, "\"engine\":\"3.1")
        .replaceAll("\"unset\":\\{[^}]*},", "");
  }

  @Test
  void aVerdictForAnotherSkewDoesNotAnswerTheSuite() throws IOException {
    Path run = runOfOneEvent();
    Path suite = Files.writeString(run.resolve("suite.toml"), "[q]\nquery = 'possibly false'");
    String report = report(run, "--skew=3");
    assertThat(verify(run, report, "--strict").exit()).isZero();
    assertThat(verify(run, report, "--suite=" + suite).out()).contains("REFUSED: it is for skew");
    assertThat(verify(run, report, "--strict", "--suite=" + suite, "--skew=3.0").exit()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "possibly true",
        "possibly any(level(p) < cap for p in procs)",
        "possibly any(level(p) > 0 for p in procs)",
        "definitely any(level(p) > cap for p in procs)",
        "possibly any(level(p) > cap for p in procs) or true",
        "possibly any(level(p) > cap"
      })
  void aQueryThatWasEditedIsRefusedThoughItsExpansionIsIntact(String edited) throws IOException {
    Path run = runOfOneEvent();
    String written = "possibly any(level(p) > cap for p in procs)";
    String names = "[params]\ncap = 5\n[define]\n'level(p)' = 'p.x'\n";
    Path suite =
        Files.writeString(run.resolve("suite.toml"), names + "[q]\nquery = '" + written + "'");
    String report = report(run, "--proofs");
    assertThat(verify(run, report, "--strict").exit()).isZero();
    assertThat(verify(run, report.replace(written, edited)).out()).contains("REFUSED");
    String renamed = report.replace("> cap", "> other");
    assertThat(verify(run, renamed).out()).contains("as expanded");
    assertThat(verify(run, renamed, "--suite=" + suite).out()).contains("REFUSED");
  }

  @ParameterizedTest
  @CsvSource({
    "highest, at_least, 1, 0",
    "highest, at_least, 2, 1",
    "highest, at_most, 1, 0",
    "highest, at_most, 0, 1",
    "lowest, at_least, 0, 0",
    "lowest, at_least, 1, 1",
    "lowest, at_most, 0, 0",
    "lowest, at_most, -1, 1",
    "lowest, at_most, 0.5, 1"
  })
  void theBoundsOfAnIncompletePeakAreChecked(String peak, String key, String bound, int exit)
      throws IOException {
    Path run = runOfOneEvent();
    String query = peak + " sum(p.x for p in procs)";
    String measured = cutcheck("check", run, "--query", query, "--json").out();
    assertThat(verify(run, measured).out()).doesNotContain("false at every cut");
    String incomplete = "\"incomplete\",\"coverage\":\"\",\"%s\":%s".formatted(key, bound);
    Ran verified = verify(run, ofAnOlderEngine(measured).replaceFirst("\"measured\"", incomplete));
    assertThat(verified.exit()).as(verified.out()).isEqualTo(exit);
    assertThat(verified.out()).contains(key);
    // This engine would have measured it, which is no excuse for a false bound.
    Ran ofThisEngine = verify(run, measured.replaceFirst("\"measured\"", incomplete));
    assertThat(ofThisEngine.exit()).as(ofThisEngine.out()).isEqualTo(exit == 0 ? 3 : exit);
    assertThat(ofThisEngine.out()).contains(exit == 0 ? "answer missing" : key);
  }

  @Test
  void aReportThatWasEditedAroundItsEvidenceIsRefused() throws IOException {
    Path run = runOfOneEvent();
    String question = "[q]\nquery = 'possibly any(p.x > 0 for p in procs)'";
    String suite = "--suite=" + Files.writeString(run.resolve("suite.toml"), question);
    String report = report(run, "--proofs");
    assertThat(verify(run, report, suite, "--strict").exit()).isZero();
    String tooLarge = "\"rejected\":[{\"code\":\"too_large\",\"message\":\"\"}],";
    List<String> edited =
        List.of(
            report.replace("\"verdicts\"", "\"rejected\":[],\"verdicts\""),
            report.replace("\"verdicts\"", tooLarge + "\"verdicts\""),
            report.replace("\"expect\":\"never_held\"", "\"expect\":\"held\""),
            report.replace("\"sealed\":false", "\"sealed\":true"),
            report.replace("\"held\"", "\"invalid\",\"error\":{\"message\":\"\"}"),
            report.replace("\"held\"", "\"incomplete\"").replace("> 0", "> 1"));
    assertThat(edited).allSatisfy(it -> assertThat(verify(run, it, suite).exit()).isOne());
  }

  @ParameterizedTest
  @EnumSource
  void soundLogsCanHaveBeenRejectedOnlyForTheirSize(Problem.Code code) throws IOException {
    String rejection = "{\"run\":\"run\",\"rejected\":[{\"code\":\"%s\",\"message\":\"\"}]}";
    assertThat(verify(runOfOneEvent(), rejection.formatted(code)).exit())
        .isEqualTo(code == Problem.Code.TOO_LARGE ? 0 : 1);
  }

  @Test
  void aLogThatIsAHardLinkInATarHasItsTargetsEvents() throws Exception {
    Path run = runOfOneEvent();
    Files.createLink(run.resolve("n2.jsonl"), run.resolve("n1.jsonl"));
    Files.createLink(run.resolve("n3.jsonl"), run.resolve("n1.jsonl"));
    Path tar = scratch.resolve("run.tar");
    new ProcessBuilder("tar", "-cf", tar.toString(), "-C", run.toString(), ".").start().waitFor();
    String query = "possibly sum(p.x for p in procs) == 3";
    String report = cutcheck("check", tar, "--query", query, "--json").out();
    assertThat(verify(tar, report, "--strict").out()).contains("1 confirmed in full");
  }

  @Test
  void soHasOneInATarWithOddPathsAndSizes() throws IOException {
    Path tar = scratch.resolve("odd.tar");
    String event = "{\"set\":{\"x\":1}}\n{\"end\":1}\n";
    try (OutputStream out = Files.newOutputStream(tar)) {
      addEntry(out, "/old.jsonl.1", '0', "", event);
      addEntry(out, "old.jsonl.1", '0', "", "{\"end\":0}\n");
      addEntry(out, "two\nlines/n1.jsonl", '1', "/old.jsonl.1", event);
      addEntry(out, "latest", '2', "two\nlines", "two\nlines");
      addEntry(out, "two\nlines/n2.jsonl/.", '0', "", event);
      out.write(new byte[1024]);
    }
    String query = "possibly sum(p.x for p in procs) == 2";
    String report = cutcheck("check", tar, "--query", query, "--json").out();
    assertThat(verify(tar, report, "--strict").out()).contains("1 confirmed in full");
  }

  @ParameterizedTest
  @CsvSource({"x, 1", "x, 2", "g, 1"})
  void soHasOneThatFollowsALinkWithASizeInAPaxHeader(char header, char link) throws IOException {
    Path tar = scratch.resolve("pax.tar");
    String event = "{\"set\":{\"x\":1}}\n{\"end\":1}\n";
    try (OutputStream out = Files.newOutputStream(tar)) {
      addEntry(out, "n1.jsonl", '0', "", event);
      addEntry(out, "header", header, "", "11 size=" + event.length() + "\n");
      addEntry(out, "latest", link, "n1.jsonl", "");
      addEntry(out, "n2.jsonl", '0', "", event);
      out.write(new byte[1024]);
    }
    String query = "possibly sum(p.x for p in procs) == 2";
    String report = cutcheck("check", tar, "--query", query, "--json").out();
    assertThat(verify(tar, report, "--strict").out()).contains("1 confirmed in full");
  }

  /** A link states the size of that content, as some old programs have it, but has none. */
  private static void addEntry(
      OutputStream tar, String name, char type, String target, String content) throws IOException {
    var entry = new TarArchiveEntry(name, (byte) type, true);
    entry.setLinkName(target);
    entry.setSize(content.length());
    byte[] block = new byte[512];
    entry.writeEntryHeader(block);
    tar.write(block);
    if (target.isEmpty()) {
      tar.write(Arrays.copyOf(content.getBytes(UTF_8), block.length));
    }
  }

  @Test
  void keysWithOneHashAreRead() throws IOException {
    Path run = runOfOneEvent();
    StringBuilder log = new StringBuilder();
    for (int number = 1024; number < 2048; number++) {
      String key =
          Integer.toBinaryString(number).substring(1).replace("0", "az").replace("1", "bY");
      log.append("{\"set\":{\"m\":{\"%s\":1}}}\n".formatted(key));
    }
    Files.writeString(run.resolve("n1.jsonl"), log);
    String query = "possibly any(len(p.m) == 1024 for p in procs)";
    String report = cutcheck("check", run, "--query", query, "--json").out();
    assertThat(verify(run, report, "--strict").out()).contains("1 confirmed in full");
  }

  @Test
  void aWitnessThatOnlyItsBindingsMakeCheapIsConfirmedAndAFalseOneDoesNotPass() throws IOException {
    Path run = runOfOneEvent();
    StringBuilder log = new StringBuilder();
    String line = "{\"send\":[{\"id\":\"m%d\",\"to\":\"n1\",\"data\":{\"a\":%1$d,\"b\":%d}}]}\n";
    for (int at = 1; at <= 60_000; at++) {
      log.append(line.formatted(at, at == 60_000 ? 2 * at - 3 : 2 * at));
    }
    Files.writeString(run.resolve("n1.jsonl"), log);
    String query = "possibly any(m.a < n.a and m.b > n.b for m in sent for n in sent)";
    String report = cutcheck("check", run, "--query", query, "--json", "--proofs").out();
    assertThat(verify(run, report, "--strict").exit()).isZero();
    assertThat(verify(run, report.replace("\"n1\":60000", "\"n1\":59999")).exit()).isNotZero();
  }

  @Test
  void nothingThatIsLeftOfAVerdictIsEditedAwayInSilence() throws IOException {
    Path run = runOfOneEvent();
    String question = "[q]\nquery = 'possibly any(p.x > 0 or p.x > 7 for p in procs)'";
    String suite = "--suite=" + Files.writeString(run.resolve("suite.toml"), question);
    String report = report(run);
    String verdict = report.replaceFirst("(?s).*\"verdicts\":\\[(.*)\\].*", "$1");
    String bare = report.replaceFirst("\"witness\":\\{.*?\\}\\},", "");
    String open = "{\"name\":\"q\",\"query\":\"possibly true\",\"status\":\"%s\"%s}";
    assertThat(verify(run, report, suite, "--strict").exit()).isZero();
    List<String> edited =
        List.of(
            report.replace("\"held\"", "\"cancelled\""),
            bare.replace("\"held\"", "\"incomplete\""),
            report.replace(verdict, verdict + "," + open.formatted("incomplete", "")),
            report.replace(verdict, open.formatted("invalid", ",\"error\":{\"message\":\"\"}")),
            report.replaceFirst("\"warnings\":\\[.*?\\],\"verdicts", "\"verdicts"));
    assertThat(edited).allSatisfy(it -> assertThat(verify(run, it).exit()).isOne());
  }

  @ParameterizedTest
  @CsvSource({
    "possibly any(p.x > 0 for p in procs), 3",
    "definitely any(p.x > 1 for p in procs), 3",
    "possibly any(p.x > 1 for p in procs), 0",
    "highest sum(p.x for p in procs), 0"
  })
  void aVerdictThatIsReplacedByOneWithoutAnAnswerDoesNotPass(String query, int exitIfOlder)
      throws IOException {
    Path run = runOfOneEvent();
    Report honest =
        Report.parse(cutcheck("check", run, "--query", query, "--json").out().getBytes(UTF_8));
    Function<Outcome, String> edited =
        it ->
            honest.withVerdicts(List.of(Verdict.of(Question.adHoc(query), it, List.of()))).toJson();
    String incomplete = edited.apply(new Outcome.Incomplete("search", "some", 4_000_000_000L));
    assertThat(verify(run, incomplete).out()).contains("answer missing");
    assertThat(verify(run, incomplete).exit()).isEqualTo(3);
    assertThat(verify(run, ofAnOlderEngine(incomplete)).exit()).isEqualTo(exitIfOlder);
    assertThat(List.of(new Outcome.Running(""), new Outcome.Cancelled(), new Outcome.Failed("")))
        .allSatisfy(it -> assertThat(verify(run, edited.apply(it)).exit()).isEqualTo(3));
  }

  @Test
  void aTrueIncompletePassesUnlessTheSuiteHasABudgetThatIsEnough() throws IOException {
    Path run = runOfOneEvent();
    for (int process = 1; process <= 10; process++) {
      Files.writeString(
          run.resolve("n" + process + ".jsonl"),
          "{\"init\":{\"x\":0}}\n" + "{\"set\":{\"x\":%d}}\n".repeat(4).formatted(2, 4, 6, 8));
    }
    String question = "[q]\nquery = 'possibly sum(p.x for p in procs) == 25'\n";
    Path suite = Files.writeString(run.resolve("suite.toml"), question);
    String report = report(run, "--budget=0");
    assertThat(report).contains("\"incomplete\"");
    assertThat(verify(run, report).exit()).isZero();
    assertThat(verify(run, report, "--suite=" + suite).exit()).isZero();
    Files.writeString(suite, question + "budget = 1_000_000_000");
    assertThat(verify(run, report, "--suite=" + suite).exit()).isEqualTo(3);
  }

  @Test
  void aVerdictThatHasLostItsWarningIsRefused() throws IOException {
    Path run = runOfOneEvent();
    String question = "[q]\nquery = 'possibly any(label(p) == \"typo\" for p in procs)'";
    String suite = "--suite=" + Files.writeString(run.resolve("suite.toml"), question);
    String report = report(run);
    assertThat(verify(run, report, suite, "--strict").exit()).isZero();
    String edited = report.replaceFirst("(\"verdicts\".*)\"warnings\"", "$1\"other\"");
    assertThat(verify(run, edited, suite).out()).contains("REFUSED: it lacks a warning");
    assertThat(verify(run, ofAnOlderEngine(report), suite, "--strict").exit()).isZero();
    assertThat(verify(run, ofAnOlderEngine(edited), suite, "--strict").exit()).isEqualTo(3);
    assertThat(verify(run, ofAnOlderEngine(edited), suite).out()).contains("typo");
  }

  @ParameterizedTest
  @CsvSource({"at_most, 0", "at_least, 2"})
  void aMeasuredPeakHasNoBounds(String key, int bound) throws IOException {
    Path run = runOfOneEvent();
    String report =
        cutcheck("check", run, "--query", "highest sum(p.x for p in procs)", "--json").out();
    String edited = report.replaceFirst("\"measured\"", "$0,\"%s\":%d".formatted(key, bound));
    assertThat(verify(run, edited).exit()).isOne();
  }

  @Test
  void aRejectionMustNameATrueProblem() throws IOException {
    Path run = runOfOneEvent();
    String tooLarge =
        "{\"rejected\":[{\"code\":\"too_large\",\"message\":\"the limit on processes is 1\"}]}";
    assertThat(verify(run, tooLarge).exit()).isOne();
    Files.writeString(run.resolve("n2.jsonl"), "{}");
    assertThat(verify(run, tooLarge).exit()).isZero();
    Files.writeString(run.resolve("n2.jsonl"), "{\"recv\":[\"m\"]}");
    String honest = cutcheck("check", run, "--query", "possibly true", "--json").out();
    assertThat(verify(run, honest).exit()).isZero();
    assertThat(verify(run, honest.replace("unmatched_receive", "malformed")).exit()).isOne();
    assertThat(verify(run, honest.replace("\"line\":1", "\"line\":2")).exit()).isOne();
  }

  @Test
  @Tag("long")
  void aHardWitnessIsConfirmedWithoutProofsAndAFalseOneOfDefinitelyDoesNotPass()
      throws IOException {
    Path run = runOfOneEvent();
    StringBuilder log = new StringBuilder();
    String line = "{\"send\":[{\"id\":\"m%d\",\"to\":\"n1\",\"data\":{\"a\":%1$d,\"b\":%d}}]}\n";
    for (int at = 1; at <= 60_000; at++) {
      log.append(line.formatted(at, at == 60_000 ? 2 * at - 3 : 2 * at));
    }
    Files.writeString(run.resolve("n1.jsonl"), log);
    String query = "possibly any(m.a < n.a and m.b > n.b for m in sent for n in sent)";
    String withoutProofs = cutcheck("check", run, "--query", query, "--json").out();
    assertThat(verify(run, withoutProofs, "--strict").exit()).isZero();
    String falseWitness =
        withoutProofs.replace("possibly", "definitely").replace("\"n1\":60000", "\"n1\":59999");
    assertThat(verify(run, falseWitness).exit()).isNotZero();
  }

  @Test
  @Tag("long")
  void neitherAForgedGapNorTheLackOfAProofExcusesAFalseVerdict() throws Exception {
    Path run = scratch.resolve("run");
    cutcheck(
        "generate", "--shape=hot", "--cuts=100000000", "--processes=8", "--needle", "--out", run);
    String honest = report(run, "--only=exact_sum");
    Report held = Report.parse(honest.getBytes(UTF_8));
    Question question = Question.adHoc(held.verdicts().getFirst().query());
    Verdict never = Verdict.of(question, new Outcome.NeverHeld("search", "all"), List.of());
    String claim = question.query().text() + " within " + question.skew();
    var gap = new Gap(RunDigest.of(new Run(Traces.read(RunSource.of(run))), claim), "");
    for (Verdict forged : List.of(never, never.withDetail("proof", Proof.UNAIDED.admitting(gap)))) {
      assertThat(verify(run, held.withVerdicts(List.of(forged)).toJson()).out())
          .contains("REFUSED: the verdict is false");
    }
  }

  @Test
  @Tag("long")
  void aSearchThatWasCertifiedUnderALargerBudgetIsNotRefused() throws IOException {
    Path run = runOfOneEvent();
    for (int process = 1; process <= 12; process++) {
      Files.writeString(
          run.resolve("n" + process + ".jsonl"),
          "{\"init\":{\"x\":0}}\n" + "{\"set\":{\"x\":%d}}\n".repeat(4).formatted(2, 4, 6, 8));
    }
    String query = "possibly sum(p.x for p in procs) == 25";
    String report =
        cutcheck("check", run, "--query", query, "--json", "--proofs", "--budget=4000000000").out();
    assertThat(report).contains("confirmed in full");
    assertThat(verify(run, report).exit()).isZero();
  }

  @Test
  void aDifferenceThatReadsOneMessageOnBothSidesIsSeen() throws IOException {
    String log =
        """
        {"send":[{"id":"1","to":"n1","data":{"k":1,"price":2,"qty":3}}]}
        {"send":[{"id":"2","to":"n1","data":{"k":%d,"price":3,"qty":2}}]}
        """;
    String query =
        "possibly any(m.k == n.k and m.price + n.qty != n.price + n.qty for m in sent for n in"
            + " sent)";
    Path run = runOfOneEvent();
    Files.writeString(run.resolve("n1.jsonl"), log.formatted(2));
    String report = cutcheck("check", run, "--query", query, "--json", "--proofs").out();
    assertThat(report).contains("\"status\":\"never_held\"");
    assertThat(verify(run, report).exit()).isZero();

    Files.writeString(run.resolve("n1.jsonl"), log.formatted(1));
    Ran verified = verify(run, report);
    assertThat(verified.out()).doesNotContain("confirmed in full");
    assertThat(verified.exit()).isEqualTo(1);
  }

  private static String ofAnOlderEngine(String report) {
    return report.replace("\"engine\":\"" + Report.ENGINE, "\"engine\":\"2.0");
  }

  private Path runOfOneEvent() throws IOException {
    Path run = Files.createDirectory(scratch.resolve("run"));
    Files.writeString(run.resolve("n1.jsonl"), "{\"set\":{\"x\":1}}");
    return run;
  }

  private Path generate(String name, String... options) {
    Path run = scratch.resolve(name);
    Ran generated = run(options, "generate", "--processes=24", "--out", run, "--events=10000");
    assertThat(generated.exit()).as(generated.err()).isZero();
    return run;
  }

  private String report(Path run, String... options) {
    return run(options, "check", run, "--suite", run.resolve("suite.toml"), "--json").out();
  }

  private Ran verify(Path run, String report, String... options) throws IOException {
    return run(options, "verify", run, Files.writeString(scratch.resolve("report.json"), report));
  }

  private static Ran run(String[] options, Object... arguments) {
    return cutcheck(Stream.concat(Arrays.stream(arguments), Arrays.stream(options)).toArray());
  }
}
