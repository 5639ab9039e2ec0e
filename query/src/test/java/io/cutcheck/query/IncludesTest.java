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

  /** The bounds are those of a plain question, two about order, and one with its own. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
          skew = 10;include = ['lib/timed.toml']                              @ 10 10 10 3
          skew = 10;include = ['lib/timed.toml'];[own];query = 'lowest 1'     @ inf 10 10 3 10
          skew = 10;include = ['lib/five.toml']                               @ 5 5 5 3
          include = ['lib/timed.toml', 'lib/five.toml']                       @ 5 5 5 3
          include = ['lib/five.toml', 'lib/six.toml']                         @
          """)
  void aSkewBesideAnIncludeReachesItsQuestions(String lines, String bounds) throws Exception {
    write(
        "lib/timed.toml",
        """
        plain.query = 'possibly ended'
        ordered.query = 'possibly cycle((1, 1) for a in events for b in events if before(a, b))'
        register.query = 'definitely not linearizable(write(1, 1, e) for e in events)'
        bounded = { query = 'possibly ended', skew = 3 }
        """);
    write("lib/five.toml", "skew = 5;include = ['timed.toml']");
    write("lib/six.toml", "skew = 6;include = ['timed.toml']");
    if (bounds == null) {
      assertThatThrownBy(() -> read(lines, Map.of())).hasMessageContaining("disagree on its skew");
    } else {
      assertThat(read(lines, Map.of()).questions())
          .map(it -> it.skew().toString())
          .containsExactly(bounds.split(" "));
    }
  }

  @Test
  void aFileWithoutQuestionsDeclaresUnsetForThoseThatItIncludes() throws Exception {
    Suite suite =
        read(
            "unset = { theirs = '', more = 0 };include = ['lib/left.toml'];[define];from_top = '4'",
            Map.of());
    assertThat(suite.questions())
        .hasSize(2)
        .allSatisfy(
            it -> {
              assertThat(it.unset()).containsOnlyKeys("theirs", "more");
              assertThat(it.unset().get("theirs").sample()).isEqualTo("\"\"");
            });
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
