package io.cutcheck.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.query.fit.Fitter;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How a suite's own models are written, expanded and fitted. */
class ModelsTest {
  private static final String SUITE =
      """
      [params]
      cap = -3
      [define]
      "adds(s)" = 'tally.add(1, s.x, prev(s), s)'
      unused = 'tally.reset("k", p) for p in procs'
      [model.tally]
      init = { count = 0, "read" = "a\\"b", on = true }
      "add(sum)" = { if = 'count + sum > cap # no less', set = { count = 'max(count, sum)' } }
      "reset()" = {}
      [q]
      query = 'possibly not linearizable(adds(e) for e in events) # all'
      """;

  @Test
  void anExpandedQueryHasItsModelAndNeedsNoSuite() throws Exception {
    Suite suite = Suite.parse(SUITE);
    Query query = suite.questions().getFirst().query();
    assertThat(Queries.parse(query.text()).predicate()).isEqualTo(query.predicate());
    assertThat(Queries.mayExpandTo(query.written(), query.text())).isTrue();
    assertThat(Suite.parse(suite.toToml()).questions()).isEqualTo(suite.questions());
    assertThat(((Tabular.NotLinearizable) query.predicate()).models().getFirst().steps())
        .hasSize(2);
    assertThat(fit(SUITE).error()).isEmpty();
  }

  @Test
  void aSuiteMayStillUseTheNewNamesForItself() throws Exception {
    String suite =
        "[define]\n"
            + "\"append(p)\" = 'p.x'\n"
            + "[model]\n"
            + "query = 'possibly any(append(differs) > 0 for differs in procs)'";
    assertThat(fit(suite).error()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          count = 0,      @ count = [0],             @ init gives each variable
          init =          @ begin =                  @ init gives each variable
          "reset()" = {}  @ reset = {}               @ a step has parentheses
          "reset()" = {}  @ "add()" = {}             @ two steps are named "add"
          "reset()" = {}  @ "reset(on)" = {}         @ named like a variable
          "reset()" = {}  @ "reset()" = { iff = '' } @ only if and set
          set = { count   @ set = { cuont            @ did you mean "count"?
          'max(count, sum)' @ 0                      @ an expression in quotes
          'max(count, sum)' @ 'count +'              @ model tally: add(sum)
          'max(count, sum)' @ 'cout'                 @ "cout" is not bound
          'max(count, sum)' @ 'proc("a").x'          @ a model reads only its own variables
          'max(count, sum)' @ '1 if timed else 2'    @ a model reads only its own variables
          tally.add(1,    @ tally.ad(1,              @ did you mean "tally.add"?
          s.x, prev(s)    @ prev(s)                  @ write tally.add(key, sum_, call, answer)
          """)
  void aFaultyModelRefusesTheSuite(String old, String wrong, String advice) {
    assertThatThrownBy(() -> Suite.parse(SUITE.replace(old, wrong)))
        .isInstanceOf(SuiteError.class)
        .hasMessageContaining(advice);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
          s.x, prev(s)    @ name(s), prev(s) @ in the if of this step: expected an integer
          max(count, sum) @ on               @ expected an integer, but this is a boolean
          (adds(e) for e in events) @ ((adds(e) for e in events), (write(1, 1, p) for p in procs)) @ ask two questions
          """)
  void aStepOfOtherTypesDoesNotFit(String old, String wrong, String advice) throws Exception {
    assertThat(fit(SUITE.replace(old, wrong)).error().orElseThrow()).hasMessageContaining(advice);
  }

  private static Fit fit(String suite) throws Exception {
    return new Fitter(
            Traces.read(RunSource.ofLogs("run", Map.of("a.jsonl", "{\"set\":{\"x\":1}}\n"))))
        .fit(Suite.parse(suite).questions().getFirst());
  }
}
