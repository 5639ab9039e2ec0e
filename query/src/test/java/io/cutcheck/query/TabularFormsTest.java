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
import org.junit.jupiter.params.provider.ValueSource;

/** How the forms with generators are spelt, defined and fitted. */
class TabularFormsTest {
  private static final String WAITS = "((t, p.waits[t]) for p in procs for t in p.waits)";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "possibly cycle((t, p.waits[t]) for p in procs for t in p.waits)",
        "possibly cycle(WAITS, WAITS,)",
        "possibly cycle([(((1), (2, p.x,),)) for p in procs])",
        "possibly cycle((max(p.x, q.x), (p.x + 1) * 2) for p, q in pairs(procs))",
        "definitely not reaches((\"a\",), 1 if ended else 2, (WAITS)) or ended",
        "highest count(reaches(k, k, WAITS) for k in keys(\"waits\"))",
        "possibly any(cycle((read.x, 1) for read in procs) for cycle in procs)",
        "possibly (not (linearizable(write((1, \"a\"), p.x, prev(p)) for p in procs)))",
        "# each\\nfor p, q in pairs(procs) if p.x > 0 for k in p.waits: definitely k in q.waits"
      })
  void isAQueryThatFits(String text) throws Exception {
    assertThat(fit(text.replace("WAITS", WAITS).replace("\\n", "\n")).error()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          possibly cycle()                                          @ expected a generator of edges
          possibly cycle(proc("a").waits)                           @ expected a generator of edges
          possibly cycle(p.x for p in procs)                        @ an edge is a pair of nodes
          possibly cycle(p.x, p.x for p in procs)                   @ needs parentheses of its own
          possibly cycle((1, 2) for p in procs, (2, 1) for p in procs) @ needs parentheses of its own
          possibly cycle((1, 2, 3) for p in procs)                  @ an edge has two nodes
          possibly cycle(((1, (2, 3)), 4) for p in procs)           @ is flat
          possibly cycle((p, 1) for p in procs)                     @ use name(p)
          possibly cycle((p.x > 0, 1) for p in procs)               @ a node is a string or an integer
          possibly cycle((p.y, 1) for p in procs)                   @ no variable "y"
          possibly cycle(WAITS) + 1 > 0                             @ expected an integer
          possibly cycles(WAITS)                                    @ did you mean "cycle"?
          possibly reaches(WAITS)                                   @ write reaches(a, b, G, ...)
          possibly reaches(1, 2, (1, 2) for p in procs)             @ each generator in parentheses
          possibly linearizable(write(1, 1, p) for p in procs)      @ write "possibly not linearizable(...)"
          possibly not linearizable(write(1, 1, p) for p in procs) and ended @ is a whole query
          possibly ended and not linearizable(write(1, 1, p) for p in procs) @ is a whole query
          highest not linearizable(write(1, 1, p) for p in procs)   @ is a whole query
          possibly not linearizable(WAITS)                          @ expected write(key, value, call)
          possibly not linearizable(read(1, p) for p in procs)      @ write read(key, value, call, answer)
          possibly not linearizable(read(1, 1, p, p, p) for p in procs) @ write read(key, value, call, answer)
          possibly not linearizable(append(1, 1, p) for p in procs) @ adds a string to a string
          possibly not linearizable((enqueue(1, 1, p) for p in procs), (read(1, 1, p) for p in procs)) @ ask two questions
          possibly not linearizable(lock.take(1, p) for p in procs) @ no model has the step lock.take
          possibly not linearizable(write(1, 1, m) for m in sent)   @ use sender(m)
          possibly not linearizable(swap(1, 1, "a", p) for p in procs) @ all integers or all strings
          possibly not linearizable(read(1, 1, sender(m), receiver(m)) for m in sent) @ for m in received
          possibly any(write(1, 1, p) for p in procs)               @ this is an operation
          for p in procs: possibly p.x > 0                          @ write "possibly any(... for ...)"
          for p in procs definitely p.x > 0                         @ write "for ...: definitely ..."
          for p in procs: definitely p.x                            @ expected a boolean
          for p in procs: definitely not linearizable(write(1, 1, p) for q in procs) @ is a whole query
          """)
  void aMisuseSaysWhatToWrite(String text, String advice) {
    assertThatThrownBy(
            () -> {
              throw fit(text.replace("WAITS", WAITS)).error().orElseThrow();
            })
        .isInstanceOf(QueryError.class)
        .hasMessageContaining(advice);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          g = '(t, p.waits[t]) for p in procs for t in p.waits' @ possibly cycle(g)              @ Graph
          g = 'WAITS'                                           @ possibly reaches(1, 2, g, g)   @ Graph
          "e(p)" = '(p.x, (p.x, 1))'                            @ possibly cycle(e(q) for q in procs) @ Graph
          "stuck(g)" = 'cycle(g)'                               @ possibly stuck(WAITS)          @ Graph
          "w(s)" = 'write(1, s.x, s)'                           @ possibly not linearizable(w(p) for p in procs) @ NotLinearizable
          fine = 'linearizable(write(1, 1, p) for p in procs)'  @ definitely not fine            @ NotLinearizable
          "big(s)" = 'any(p.x > s.x for p in procs)'            @ for p in procs: definitely big(p) @ ForEach
          "cycle(p)" = 'p.x > 0'                                @ possibly any(cycle(p) for p in procs) @ Aggregate
          "read(p)" = 'p.x'                                     @ possibly cycle((read(p), 1) for p in procs) @ Graph
          g = 'p.x > 0 for p in procs'                          @ possibly any(g)                @ Aggregate
          """)
  void aDefinitionMayBeAnyPartAndHidesTheNames(String definition, String text, String form)
      throws Exception {
    String define = "[define]\n" + definition.replace("WAITS", WAITS);
    Query query =
        Suite.parse(define + "\n[q]\nquery = '" + text.replace("WAITS", WAITS) + "'")
            .questions()
            .getFirst()
            .query();
    assertThat(query.predicate().getClass().getSimpleName()).isEqualTo(form);
    assertThat(Queries.parse(query.text()).predicate()).isEqualTo(query.predicate());
    assertThat(Queries.mayExpandTo(query.written(), query.text())).isTrue();
    assertThat(Suite.parse(define + "\n[unused]\nquery = 'possibly true'").questions()).hasSize(1);
  }

  @Test
  void linearizabilityIsExpectedInBothModes() {
    String form = " not linearizable(write(1, 1, p) for p in procs)";
    assertThat(Question.adHoc("possibly" + form).expect()).isEqualTo(Expectation.NEVER_HELD);
    assertThat(Question.adHoc("definitely" + form).expect()).isEqualTo(Expectation.AVOIDABLE);
    assertThat(Question.adHoc("for p in procs: definitely ended").expect())
        .isEqualTo(Expectation.HELD);
  }

  private static Fit fit(String text) throws Exception {
    String log = "{\"set\":{\"x\":1,\"waits\":{\"a\":\"b\"}}}\n";
    return new Fitter(Traces.read(RunSource.ofLogs("run", Map.of("a.jsonl", log, "b.jsonl", log))))
        .fit(Question.adHoc(text));
  }
}
