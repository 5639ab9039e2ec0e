package io.cutcheck.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Suites of several files, and what the command line changes in them. */
class IncludesTest {
  private static final String TOP =
      """
      include = ["lib/left.toml", "lib/right.toml"]
      unset = { mine = false }
      [params]
      cap = 3
      [define]
      from_top = '4'
      [top]
      description = "Says \\"why\\"."
      owner = "ledger"
      query = 'possibly cap > low and who in whom and 1 in sizes'
      unset = { own = 0 }
      """;

  @TempDir private Path folder;

  @BeforeEach
  void writeTheIncludedFiles() throws IOException {
    Files.createDirectory(folder.resolve("lib"));
    write(
        "lib/base.toml",
        "skew = 7;[params];cap = 1;low = 1;who = 'a';whom = ['a'];sizes = [];[base]"
            + ";query = 'possibly cap > from_top';fails_on = ['runs/bad']");
    write(
        "lib/left.toml",
        "include = ['base.toml'];unset = { theirs = 0 };[left];query = 'lowest cap'");
    write("lib/right.toml", "include = ['../lib/base.toml'];[params];low = 2");
    write("lib/rival.toml", "[params];low = 9");
    write("lib/loop.toml", "include = ['../suite.toml']");
    write("lib/broken.toml", "[bad];query = 'possibly'");
  }

  private Path write(String name, String lines) throws IOException {
    return Files.writeString(folder.resolve(name), lines.replace(';', '\n'));
  }

  private Suite read(String lines, Map<String, String> parameters, Glob... only)
      throws IOException, SuiteError {
    Path file = write("suite.toml", lines);
    return new SuiteReader(new Suite.Overrides(Optional.empty(), parameters, List.of(only)))
        .read(Files.readString(file), file);
  }

  @Test
  void filesShareDefinitionsAndParametersButNotTheirSettings() throws Exception {
    List<Question> questions = read(TOP, Map.of()).questions();
    assertThat(questions).map(Question::name).containsExactly("base", "left", "top");
    assertThat(questions)
        .map(question -> question.query().text())
        .containsExactly(
            "possibly 3 > 4", "lowest 3", "possibly 3 > 2 and \"a\" in [\"a\"] and 1 in []");
    assertThat(questions).map(it -> it.skew().toString()).containsExactly("7", "inf", "inf");
    assertThat(questions.get(0).unset()).isEmpty();
    assertThat(questions.get(1).unset()).containsOnlyKeys("theirs");
    assertThat(questions.get(2).unset()).containsOnlyKeys("mine", "own");
    assertThat(questions.getFirst().notes().failsOn())
        .containsExactly(folder.resolve("lib/runs/bad"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
          query = 'possibly any(not before(a, b) for a in events for b in events)'
          query = 'definitely not linearizable(write(1, 1, e) for e in events)'
          query = 'definitely ended';expect = 'avoidable'
          query = 'possibly ended';expect = 'held'
          query = 'possibly all(p.waiting for p in procs)';expect = 'sometimes'
          """)
  void aSkewThatMayBeMeantForAnIncludedQuestionIsRefused(String question) throws Exception {
    write("lib/timed.toml", "[timed];" + question);
    String include = "include = ['lib/timed.toml']";
    String withOwn = include + ";[own];query = 'lowest 1'";
    for (String lines : List.of(include, withOwn)) {
      assertThatThrownBy(() -> read("skew = 10;" + lines, Map.of()))
          .hasMessageContainingAll("--skew 10", "timed.toml", "into the tables");
    }

    Path file = write("suite.toml", "skew = 10;" + include);
    var flag = new Suite.Overrides(Optional.of(ClockSkew.parse("10")), Map.of(), List.of());
    assertThat(bounds(new SuiteReader(flag).read(Files.readString(file), file)))
        .containsExactly("10");
    assertThat(bounds(read(withOwn + ";skew = 10", Map.of()))).containsExactly("inf", "10");
    assertThat(bounds(read("skew = 10;" + withOwn, Map.of(), new Glob("own"))))
        .containsExactly("10");
    write("lib/timed.toml", "skew = 10;[timed];" + question);
    assertThat(bounds(read("skew = 10;" + include, Map.of()))).containsExactly("10");
  }

  @Test
  void noSkewBearsOnWhetherOneProcessIsEverInAState() throws Exception {
    write(
        "lib/seen.toml", "[seen];query = 'possibly any(p.x for p in procs)';expect = 'sometimes'");
    assertThat(bounds(read("skew = 10;include = ['lib/seen.toml']", Map.of())))
        .containsExactly("inf");
  }

  @Test
  void aFileWithoutQuestionsHandsNoSettingDown() throws Exception {
    write("lib/plain.toml", "plain.query = 'possibly ended'");
    Suite suite = read("skew = 10;unset = { more = 0 };include = ['lib/plain.toml']", Map.of());
    assertThat(bounds(suite)).containsExactly("inf");
    assertThat(suite.questions().getFirst().unset()).isEmpty();
  }

  private static List<String> bounds(Suite suite) {
    return suite.questions().stream().map(it -> it.skew().toString()).toList();
  }

  @Test
  void theCommandLineOverridesAllAndTheResultStandsAlone() throws Exception {
    Map<String, String> given =
        Map.of("cap", "-1_000", "who", "7", "whom", "['x', \"y\"]", "sizes", "[1]");
    Suite suite = read(TOP, given, new Glob("t?p"), new Glob("l*"));
    assertThat(suite.questions())
        .map(question -> question.query().text())
        .containsExactly(
            "lowest (-1000)", "possibly (-1000) > 2 and \"7\" in [\"x\", \"y\"] and 1 in [1]");
    assertThat(Suite.parse(suite.toToml())).isEqualTo(suite);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      value = {
        "cpa @ 1 @ no such parameter; did you mean \"cap\"?",
        "cap @ many @ must be an integer",
        "cap @ true @ must be an integer",
        "whom @ [1] @ must be a list of strings"
      })
  void aBadParamIsRefused(String name, String value, String message) {
    assertThatThrownBy(() -> read(TOP, Map.of(name, value))).hasMessageContaining(message);
  }

  @Test
  void anOnlyThatMatchesNothingIsRefused() {
    assertThatThrownBy(() -> read(TOP, Map.of(), new Glob("top"), new Glob("lfet")))
        .hasMessageContaining("matches no question; did you mean \"left\"?");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          include = ['lib/none.toml']                             @ none.toml: no such file
          include = ['lib/loop.toml']                             @ includes itself
          include = ['lib/broken.toml']                           @ broken.toml: bad: expected a value
          include = 'lib/base.toml'                               @ a list of paths
          include = ['lib/base.toml'];[base];query = 'lowest 1'   @ has a question of this name too
          include = ['lib/base.toml'];[params];cap = 'x'          @ must be an integer
          include = ['lib/base.toml', 'lib/rival.toml']           @ disagree on low
          [a];query = 'lowest 1';include = ['lib/base.toml']      @ at the top of the file
          [params];include = ['lib/base.toml'];[a];query = 'lowest 1' @ at the top of the file
          """)
  void oneFaultInAnyFileRefusesAll(String lines, String message) {
    assertThatThrownBy(() -> read(lines, Map.of()))
        .isInstanceOf(SuiteError.class)
        .hasMessageContaining(message);
  }
}
