package io.cutcheck.cli;

import static io.cutcheck.cli.Ran.cutcheck;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code select}, {@code bundle}, and a query with a suite's names. */
class SelectCommandTest {
  @TempDir private Path folder;
  private Path run;
  private Path suite;

  @BeforeEach
  void writeARunAndASuite() throws IOException {
    run = Files.createDirectories(folder.resolve("r1"));
    Files.writeString(
        run.resolve("a.jsonl"),
        """
        {"send": [{"id": "1", "to": "a", "data": {"n": -5, "text": "=1+1"}}, {"id": "2", "to": "a", "data": {"n": 9, "text": "x,\\"y\\"\\n"}}]}
        {"recv": ["1"]}
        {"end": 2}
        """);
    Files.writeString(
        folder.resolve("shared.toml"),
        """
        unset = { bonus = 0 }
        [derive.heard]
        init = 0
        step = 'prev(e).heard + e.bonus + count(true for m in receives(e))'
        """);
    suite =
        Files.writeString(
            folder.resolve("suite.toml"),
            """
            include = ["shared.toml"]
            [params]
            cap = 0
            [define]
            large = 'm.n for m in sent if m.n > cap'
            [fails]
            query = 'possibly proc("a").heard > cap'
            """);
  }

  @Test
  void textStaysText() {
    String rows = "(m.text, m.n, lost(m)) for m in sent";
    assertThat(cutcheck("select", rows, run, "--header").out())
        .isEqualTo(
            "\"run\",\"m.text\",\"m.n\",\"lost(m)\"\n"
                + "\"r1\",\"'=1+1\",-5,false\n"
                + "\"r1\",\"x,\"\"y\"\"\n"
                + "\",9,true\n");
    assertThat(cutcheck("select", rows, run, "--json").out())
        .isEqualTo("[\"r1\",\"=1+1\",-5,false]\n[\"r1\",\"x,\\\"y\\\"\\n\",9,true]\n");
  }

  @Test
  void aGeneratorMayUseASuitesNames() {
    assertThat(cutcheck("select", "large", run, "--suite", suite).out()).isEqualTo("\"r1\",9\n");
    assertThat(cutcheck("select", "large", run, "--suite", suite, "--param", "cap=-9").out())
        .hasLineCount(2);
    assertThat(cutcheck("select", "e.heard for e in events", run, "--suite", suite).out())
        .isEqualTo("\"r1\",0\n\"r1\",1\n");
  }

  @Test
  void aRunWithoutRowsIsNeverSilent() throws IOException {
    Path other = Files.createDirectories(folder.resolve("r2"));
    Files.writeString(other.resolve("b.jsonl"), "{\"end\": 0}\n");
    Ran ran = cutcheck("select", "m.n for m in sent", other, run);
    assertThat(ran.exit()).isEqualTo(2);
    assertThat(ran.err()).contains("r2: no field \"n\"");
    assertThat(ran.out()).hasLineCount(2);
    assertThat(cutcheck("select", "m.n for m in sent if m.text == \"typo\"", run).err())
        .contains("warning");
    assertThat(cutcheck("select", "1 + 1", run).exit()).isEqualTo(2);
    assertThat(cutcheck("select", "m.n for m in sent").exit()).isEqualTo(2);
  }

  @Test
  void aQueryWithASuiteIsAskedAlone() {
    String query = "finally sum(large) + proc(\"a\").heard";
    Ran ran = cutcheck("check", run, "--suite", suite, "--query", query);
    assertThat(ran.exit()).as(ran.err()).isZero();
    assertThat(ran.out()).contains("measured 10").doesNotContain("fails");
    assertThat(cutcheck("explain", run, "--suite", suite, "--query", query).out())
        .contains("full-cut");
    assertThat(cutcheck("check", run, "--suite", suite, "--query", query, "--only", "fails").exit())
        .isEqualTo(2);
  }

  @Test
  void aBundleNeedsNoOtherFile() throws IOException {
    Path bundle =
        Files.writeString(
            run.resolveSibling("bundle.toml"), cutcheck("bundle", suite, "--param", "cap=1").out());
    Files.delete(folder.resolve("shared.toml"));
    Ran ran = cutcheck("check", run, "--suite", bundle);
    assertThat(ran.exit()).as(ran.out() + ran.err()).isZero();
  }
}
