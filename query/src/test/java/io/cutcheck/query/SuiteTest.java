package io.cutcheck.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.trace.ValueType;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SuiteTest {
  @Test
  void anEmojiMayStandAnywhere() throws SuiteError {
    for (int before = 0; before < 8100; before += before % 4000 == 50 ? 3900 : 1) {
      String name = "x".repeat(before) + "\uD83D\uDE00".repeat(5000);
      String query = "possibly \"" + name + "\" == \"\"";

      Suite suite = Suite.parse("#" + name + "\n[q]\nquery = '" + query + "'");

      assertThat(suite.questions().getFirst().query().text()).isEqualTo(query);
    }
  }

  @Test
  void keepsFileOrderAndFillsInDefaults() throws SuiteError {
    List<Question> questions =
        Suite.parse(
                """
                [zebra]
                expect = "held"  # before the query
                query = 'possibly true'
                budget = 100_000_000
                unset = { a = 0, b = false, "c d" = "" }

                ["any name"]
                query = '''
                  definitely
                    true'''

                [apple]
                query = "possibly \\"a\\" == \\"b\\""
                """)
            .questions();
    assertThat(questions).map(Question::name).containsExactly("zebra", "any name", "apple");
    assertThat(questions)
        .map(Question::expect)
        .containsExactly(Expectation.HELD, Expectation.HELD, Expectation.NEVER_HELD);
    assertThat(questions.getFirst().budget()).hasValue(100_000_000);
    assertThat(questions.getLast().budget()).isEmpty();
    assertThat(questions.getFirst().unset())
        .isEqualTo(
            Map.of(
                "a",
                UnsetType.plain(ValueType.INTEGER),
                "b",
                UnsetType.plain(ValueType.BOOLEAN),
                "c d",
                UnsetType.plain(ValueType.STRING)));
  }

  @Test
  void theNearestSkewWins() throws SuiteError {
    String toml =
        """
        skew = 1_0
        [plain]
        query = 'possibly true'
        [exact]
        query = 'possibly true'
        skew = 1799020800123456789.000000001
        [skew2]
        query = 'possibly true'
        skew = inf
        """;
    assertThat(Suite.parse(toml).questions())
        .map(question -> question.skew().toString())
        .containsExactly("10", "1799020800123456789.000000001", "inf");
    var overrides = new Suite.Overrides(Optional.of(ClockSkew.parse("2.50")), Map.of(), List.of());
    assertThat(new SuiteReader(overrides).read(toml, null).questions())
        .map(question -> question.skew().toString())
        .containsExactly("2.5", "1799020800123456789.000000001", "inf");
    assertThat(Suite.parse("[skew]\nquery = 'possibly true'").questions()).hasSize(1);
  }

  @Test
  void aSuiteCanBeWrittenOutAgain() throws SuiteError {
    Suite suite =
        Suite.parse(
            """
            skew = 1e30
            ["a b"]
            query = 'possibly any(p["\\u00e9"] == "\\n" for p in procs)'
            expect = "held"
            unset = { "x y" = false, t = { a = "" }, l = { 1 = 0 } }
            [c]
            query = 'definitely true'
            budget = 7
            skew = 0.25
            """);
    assertThat(Suite.parse(suite.toToml())).isEqualTo(suite);
  }

  @Test
  void aSampleDeclaresAMap() throws SuiteError {
    String toml = "[a]\nquery = 'possibly true'\nunset = { t = { t0 = '' }, l = { 1 = 0 } }";
    assertThat(Suite.parse(toml).questions().getFirst().unset())
        .containsEntry("t", new UnsetType(ValueType.STRING, ValueType.STRING))
        .containsEntry("l", new UnsetType(ValueType.INTEGER, ValueType.INTEGER));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 3_000_000_000L, 1_000_000_000_000_000_000L, Long.MAX_VALUE})
  void budgetsOfAnySizeAreExact(long budget) throws SuiteError {
    Suite suite = Suite.parse("[a]\nquery = 'possibly true'\nbudget = " + budget);
    assertThat(suite.questions().getFirst().budget()).hasValue(budget);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          ``                                                    @ no queries
          [a                                                    @ not TOML
          query = 'possibly true'                               @ query: must be a table
          [[a]];query = 'possibly true'                         @ a: must be a table
          [a]                                                   @ a: has no query
          [a];query = 1                                         @ query must be a string
          [a];qeury = 'possibly true'                           @ did you mean "query"?
          [a];query = 'possibly true';[a];query = 'possibly true' @ not TOML
          [a];query = 'possibly true';[b];query = 'possibly $'  @ b: unexpected character
          [a];query = 'possibly true';expect = "avoidable"      @ "held" or "never_held"
          [a];query = 'definitely true';expect = "never_held"   @ "held" or "avoidable"
          [a];query = 'possibly true';budget = -1               @ number of steps
          [a];query = 'possibly true';budget = 1e9              @ number of steps
          [a];query = 'possibly true';budget = 99999999999999999999 @ number of steps
          [a];query = 'possibly true';unset = { x = 1 }         @ type's zero
          [a];query = 'possibly true';unset = { x = true }      @ type's zero
          [a];query = 'possibly true';unset = { x = {} }        @ by one key
          [a];query = 'possibly true';skew = -1                 @ a: skew must be a number
          [a];query = 'possibly true';skew = nan                @ a: skew must be a number
          [a];query = 'possibly true';skew = -inf               @ a: skew must be a number
          [a];query = 'possibly true';skew = 1e999999999        @ a: skew must lie
          skew = "10";[a];query = 'possibly true'               @ the suite: skew must be
          [a];query = 'possibly true';unset = ["x"]             @ type's zero
          """)
  void oneFaultRefusesAll(String lines, String message) {
    assertThatThrownBy(() -> Suite.parse(lines.replace(';', '\n')))
        .isInstanceOf(SuiteError.class)
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @ValueSource(strings = {"[", "{a=", "a."})
  void deepNestingIsRefused(String level) {
    String toml =
        level.equals("a.") ? level.repeat(100_000) + "a = 1" : "a = " + level.repeat(100_000);
    assertThatThrownBy(() -> Suite.parse(toml)).isInstanceOf(SuiteError.class);
  }
}
