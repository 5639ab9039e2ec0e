package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Model;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.Report;
import io.cutcheck.query.Span;
import io.cutcheck.query.Suite;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code verify} recomputes each claim of a report, or says that it has not. */
class VerifyTrustTest {
  private static final String BOTH = "possibly all(p.lease for p in procs)";
  private static final String COUNTER =
      """
      [model.counter]
      init = { n = %d }
      "inc()" = { set = { n = 'n + 1' } }
      "get(v)" = { if = 'n == v' }
      [lost_update]
      query = '''definitely not linearizable(
        (counter.inc(1, prev(e), e) for e in events if label(e) == "inc"),
        (counter.get(1, e.v, prev(e), e) for e in events if label(e) == "get"))'''
      """;

  @TempDir Path scratch;

  @Test
  void aFailureThatIsCalledAnOverflowIsRefusedAndATrueOverflowIsNot() throws Exception {
    Path run =
        log(
            "a",
            "{'init':{'v':0}}",
            "{'label':'call'}",
            "{'label':'inc'}",
            "{'label':'call'}",
            "{'label':'get'}");
    var claim = new Outcome.Invalid(Model.OVERFLOW + ", at a.jsonl:2", new Span(0, 1));
    Verdict forged =
        Verdict.of(Suite.parse(COUNTER.formatted(0)).questions().getFirst(), claim, List.of());
    String edited = Report.of("run", Traces.read(RunSource.of(run)), List.of(forged)).toJson();
    String older = edited.replace("\"engine\":\"" + Report.ENGINE, "\"engine\":\"4.0");
    assertThat(verify(run, older).exit()).isEqualTo(3);
    Ran refused = verify(run, edited);
    assertThat(refused.out()).contains("REFUSED", "decided again, it is held");
    assertThat(refused.exit()).isOne();

    Path suite = Files.writeString(scratch.resolve("s.toml"), COUNTER.formatted(Long.MAX_VALUE));
    String report = cutcheck("check", run, "--suite", suite, "--json").out();
    assertThat(report).contains("\"invalid\"", Model.OVERFLOW);
    assertThat(verify(run, report).exit()).isZero();
  }

  @Test
  void aPassUnderATighterSkewThanTheRunsOwnHidesNoFailure() throws IOException {
    Path run = leasesFiveApart(50);
    String report = cutcheck("check", run, "--query", BOTH, "--skew=0", "--json").out();
    Ran alone = verify(run, report);
    assertThat(alone.out()).contains("answer missing", "the run's own skew = 50 it is held");
    assertThat(alone.exit()).isEqualTo(3);
    assertThat(verify(run, report, "--strict", "--skew=0").exit()).isZero();
    assertThat(verify(run, report, "--skew=9").exit()).isEqualTo(3);
  }

  @Test
  void norDoesAnInvalidUnderASkewThatContradictsTheLogs() throws IOException {
    Path run = leasesFiveApart(50);
    log("b", "{'init':{'lease':false}}", "{'ts':105,'set':{'lease':true}}", "{'ts':104}");
    Files.writeString(
        run.resolve("manifest.json"), "{\"processes\":{\"a\":1,\"b\":2},\"skew\":50}");
    String report = cutcheck("check", run, "--query", BOTH, "--skew=0", "--json").out();
    assertThat(report).contains("\"invalid\"");
    assertThat(verify(run, report).exit()).isEqualTo(3);
    assertThat(verify(run, report, "--skew=0").exit()).isZero();
  }

  @Test
  void otherTermsAreNamed() throws IOException {
    Path run = leasesFiveApart(2);
    String suite =
        "skew = 1\nunset = { off = false }\n[q]\nexpect = 'held'\n"
            + "query = 'possibly any(p.lease or p.off for p in procs)'";
    Path file = Files.writeString(scratch.resolve("s.toml"), suite);
    Ran verified = verify(run, cutcheck("check", run, "--suite", file, "--json").out(), "--strict");
    assertThat(verified.out()).contains("(assuming skew = 1, off may be unset, expect = held)");
    assertThat(verified.exit()).isZero();
  }

  @Test
  void aReportWithAWarningIsTrueOfEachEncodingOfItsRun() throws IOException {
    Path run = log("a", "{'ts':1.5}", "{'ts':2.5}");
    String query = "possibly any(ts(p) < ts(prev(p)) for p in procs)";
    String report = cutcheck("check", run, "--query", query, "--json").out();
    assertThat(report).contains("a.jsonl:1 has a fraction");
    Path columns = scratch.resolve("columns");
    assertThat(cutcheck("convert", run, "--to", "columns", "--out", columns).exit()).isZero();
    assertThat(verify(columns, report, "--strict").exit()).isZero();
    assertThat(verify(columns, report.replace("has a fraction", "is fine")).exit()).isOne();
  }

  private Path leasesFiveApart(int skew) throws IOException {
    log("a", "{'init':{'lease':true}}", "{'ts':100,'set':{'lease':false}}");
    Path run = log("b", "{'init':{'lease':false}}", "{'ts':105,'set':{'lease':true}}");
    Files.writeString(
        run.resolve("manifest.json"), "{\"processes\":{\"a\":1,\"b\":1},\"skew\":" + skew + "}");
    return run;
  }

  private Path log(String process, String... lines) throws IOException {
    Path run = Files.createDirectories(scratch.resolve("run"));
    Files.writeString(run.resolve(process + ".jsonl"), String.join("\n", lines).replace('\'', '"'));
    return run;
  }

  private Ran verify(Path run, String report, String... options) throws IOException {
    Path file = Files.writeString(scratch.resolve("report.json"), report);
    return cutcheck(
        Stream.concat(Stream.of("verify", run, file), Arrays.stream(options)).toArray());
  }
}
