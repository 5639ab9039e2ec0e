package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Question;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import io.cutcheck.verify.Finding;
import io.cutcheck.verify.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The engine and the checker share the code that adds columns to a run, and the parser's rewriting
 * of {@code sends} and {@code receives}. A slip in either must fail a question, and give no false
 * verdict.
 */
class FaultyAdditionsTest {
  private static final String FAILED = "failed";
  private static final String SUITE =
      """
      [derive.total]
      init = 0
      step = 'prev(e).total + sum(m.n for m in sends(e))'
      [derive.last]
      init = "none"
      step = 'name(e) if e.x > 1 else prev(e).last'
      [derive.open]
      init = { "" = 0 }
      put = '(m.word, m.n) for m in sends(e)'
      remove = '"one" for m in receives(e)'
      [total]
      query = 'highest proc("a").total'
      [last]
      query = 'possibly proc("a").last == "none" and proc("a").x == 1'
      [open]
      query = 'finally sum(p.open[k] for p in procs for k in p.open) + 100 * len(proc("a").open)'
      [key]
      query = 'highest proc("a").open["two"]'
      [values]
      query = 'highest distinct(p.x for p in procs)'
      [sent]
      query = 'finally sum(m.n for e in events("a") for m in sends(prev(e)) if m.n > 3)'
      [received]
      query = '''finally sum(m.n for m in (receives( # of "b"
          proc("b"))))'''
      """;
  private static final List<String> TRUTH = List.of("10", "held", "103", "3", "2", "7", "0");

  @TempDir Path classes;

  @Test
  void withoutASlipAllIsRight() throws Exception {
    assertThat(new Answers().call()).isEqualTo(TRUTH);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          trace | AddedColumns | packed.set(at, values[at]); | packed.set(at, Math.min(values[at], 7));
          trace | AddedColumns | ? ~number : number | ? number : number
          trace | AddedColumns | kept.add(strings.get(code)); | kept.add(strings.get(code) + "s");
          trace | AddedColumns | recode.applyAsLong(given) : | recode.applyAsLong(given) - 1 :
          trace | AddedColumns | kept.add(Long.toString(given)) | kept.add(Long.toString(given + 5))
          trace | AddedColumns | column.size() > 0 | column.size() > 9
          trace | AddedColumns | notIntegers, areTexts) | notIntegers, !areTexts)
          trace | AddedColumns | return new Trace( | variables.put("x", variables.getOrDefault("total", variables.get("x"))); return new Trace(
          trace | AddedColumn | states.add(state); | states.add(Math.max(0, state - 1));
          trace | AddedColumn | Math.max(first[process], ends[process]) | size()
          query | Mail | state, false, messages.span() | state, true, messages.span()
          query | Mail | endOf(messages), state, | endOf(messages), state instanceof StateRef.Previous p ? p.state() : state,
          query | Mail | new Expr.And(List.of(link, it), link.span().through(it.span())) | link
          query | Mail | new Expr.And(List.of(link, it), | new Expr.Or(List.of(link, it),
          query | Mail | new StateRef.Receiver(messages.name(), messages.span()) | new StateRef.Sender(messages.name())
          query | DomainParser | MessageStage.SENT : MessageStage.RECEIVED | MessageStage.RECEIVED : MessageStage.RECEIVED
          """)
  void aSlipGivesNoFalseVerdict(String module, String name, String line, String slip)
      throws Exception {
    List<String> answers = answersWith(module, name, line, slip, Answers.class);
    for (int at = 0; at < TRUTH.size(); at++) {
      assertThat(answers.get(at)).as("question " + at).isIn(TRUTH.get(at), FAILED);
    }
    assertThat(answers).contains(FAILED);
  }

  @Test
  void theMailOfAStateThatACutMayLackIsNotBelieved() throws Exception {
    assertThat(
            answersWith(
                "query",
                "Mail",
                "filter(inner::contains).isPresent()) {",
                "filter(_ -> false).isPresent()) {",
                FixedState.class))
        .containsOnly(FAILED);
  }

  private List<String> answersWith(
      String module, String name, String line, String slip, Class<?> asking) throws Exception {
    String source =
        Files.readString(
            Path.of("..", module, "src/main/java/io/cutcheck", module, name + ".java"));
    assertThat(source).containsOnlyOnce(line);
    return FaultyIndexesTest.answersWith(name, source.replace(line, slip), asking, classes);
  }

  /** Is loaded again, to see the slip. */
  public static class Answers implements Callable<List<String>> {
    String suite() {
      return SUITE;
    }

    @Override
    public List<String> call() throws IOException, RejectedRun, SuiteError {
      Trace trace =
          Traces.read(
              RunSource.ofLogs(
                  "run",
                  Map.of(
                      "a.jsonl",
                      """
                      {"init": {"x": 1}}
                      {"send": [{"id": "m1", "to": "b", "data": {"n": 7, "word": "one"}}, {"id": "m2", "to": "b", "data": {"n": 3, "word": "two"}}]}
                      {"recv": ["m3"], "set": {"x": 2}}
                      """,
                      "b.jsonl",
                      """
                      {"recv": ["m1", "m2"]}
                      {"send": [{"id": "m3", "to": "a", "data": {"n": 0, "word": "three"}}]}
                      """)));
      List<String> answers = new ArrayList<>();
      for (Question question : Suite.parse(suite()).questions()) {
        answers.add(answer(trace, question));
      }
      return answers;
    }

    private static String answer(Trace trace, Question question) {
      Verdict verdict;
      try {
        verdict = new Checker(trace).check(question, CheckOptions.DEFAULT.withProofs(true));
      } catch (RuntimeException _) {
        return FAILED;
      }
      Finding finding = new Verifier(trace).verify(verdict, true);
      assertThat(finding.level()).as(finding.note()).isEqualTo(Finding.Level.IN_FULL);
      return MachinesTest.answerOf(verdict);
    }
  }

  /** Asks what a sound parser refuses. */
  public static final class FixedState extends Answers {
    @Override
    String suite() {
      return """
      [direct]
      query = 'for e in events("a"): definitely not ended and not any(m.n == 7 for m in sends(e))'
      [earlier]
      query = 'for e in events("a"): definitely any(true for s in history(e) for m in sends(s))'
      """;
    }
  }
}
