package io.cutcheck.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.code_intelligence.jazzer.junit.DictionaryEntries;
import com.code_intelligence.jazzer.junit.FuzzTest;
import io.cutcheck.query.fit.Fitter;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import java.util.List;
import java.util.Map;

/**
 * Any text is a query or a clear error. Replays the inputs in {@code QueryFuzzTestInputs}. To
 * search for new ones: {@code JAZZER_FUZZ=1 mvn -pl query -am test -Dtest=QueryFuzzTest#queries}.
 */
class QueryFuzzTest {
  private static final Map<String, UnsetType> UNSET =
      Map.of(
          "unset",
          UnsetType.plain(ValueType.STRING),
          "none",
          new UnsetType(ValueType.INTEGER, ValueType.INTEGER));

  @DictionaryEntries({
    "any(", "all(", "sum(", "count(", "min(", "max(", "abs(", " for p in procs",
        " for m in inflight",
    " for p, q in pairs(procs)", " if ", " else ", " and ", " or ", "not ", " in [", "p.x",
        "q.role",
    "p.committed", "m.kind", "m.credits", "p.unset", "name(p)", "dst(m)", "lost(m)", " == ", " // "
  })
  @DictionaryEntries({
    " for k in p.txn",
    " for i in keys(\"log\")",
    " for s in history(p)",
    " for e in events",
    " for m in sent",
    " for n in received",
    "p.txn[k]",
    "p.log[i]",
    "p.none",
    "len(",
    "prev(",
    "sender(m)",
    "receiver(n)",
    "seq(",
    "ts(",
    "label(",
    "before(",
    "deliveries(m)",
    "ended",
    "highest ",
    "lowest ",
    ".values()",
    " not in ",
    "e.term",
    "s.up",
    " != "
  })
  @FuzzTest(maxDuration = "3m")
  void queries(byte[] input) {
    String text = new String(input, UTF_8);
    try {
      Query query = Queries.parse(text);
      for (Trace trace : List.of(FitTest.TRACE, FitStatesAndMapsTest.TRACE)) {
        new Fitter(trace)
            .fit(query, UNSET, ClockSkew.UNBOUNDED)
            .error()
            .ifPresent(error -> assertPointsInto(text, error));
      }
    } catch (QueryError error) {
      assertPointsInto(text, error);
    }
  }

  private static void assertPointsInto(String text, QueryError error) {
    assertThat(error.span().end()).isBetween(error.span().start(), text.length());
    assertThat(error.span().underline(text)).contains("^");
  }

  @DictionaryEntries({
    "[params]\n",
    "[define]\n",
    "include = [\"a\"]\n",
    "query = '",
    "highest ",
    "lowest ",
    "expect = \"sometimes\"\n",
    "fails_on = []\n",
    "owner = \"a\"\n",
    "unset = { a = 0 }\n"
  })
  @FuzzTest(maxDuration = "3m")
  void suites(byte[] input) {
    check(new String(input, UTF_8));
  }

  /** The input's lines are the bodies of a, f(p) and g(x, y), and then a query. */
  @DictionaryEntries({
    "highest ",
    "possibly ",
    "any(",
    "sum(",
    " for p in procs",
    " for q in procs(s)",
    " if ",
    " for m in sent",
    " for p, q in pairs(procs)",
    " for k in x",
    " for a in history(p)",
    "f(p)",
    "f(q)",
    "f(prev(p))",
    "g(p.x, n)",
    "g(m, a)",
    "g(p.txn, k)",
    " in l",
    "p.x",
    "x.kind",
    "x[y]",
    " and ",
    "not ",
    " == ",
    " > ",
    " + ",
    "label(",
    "# ",
    "p_2"
  })
  @FuzzTest(maxDuration = "3m")
  void definitions(byte[] input) {
    List<String> lines = new String(input, UTF_8).lines().map(Toml::quote).toList();
    if (lines.size() == 4) {
      check(
          """
          [params]
          n = -3
          s = "r*"
          l = ["pay"]
          [define]
          a = %s
          "f(p)" = %s
          "g(x, y)" = %s
          [q]
          query = %s
          """
              .formatted(lines.toArray()));
    }
  }

  /** What is expanded stands alone, and whatever is said of it leads back to what was written. */
  private static void check(String toml) {
    Suite suite;
    try {
      suite = Suite.parse(toml);
    } catch (SuiteError error) {
      assertThat(error.getMessage()).isNotBlank();
      return;
    }
    assertThatCode(() -> assertThat(Suite.parse(suite.toToml())).isEqualTo(suite))
        .doesNotThrowAnyException();
    for (Question question : suite.questions()) {
      Query query = question.query();
      assertThat(Queries.parse(query.text()).predicate()).isEqualTo(query.predicate());
      quoteAll(query, query.predicate());
      for (Trace trace : List.of(FitTest.TRACE, FitStatesAndMapsTest.TRACE)) {
        new Fitter(trace)
            .fit(question)
            .error()
            .ifPresent(error -> assertPointsInto(query.written(), error));
      }
    }
  }

  private static void quoteAll(Query query, Expr expr) {
    assertThat(query.quote(expr.span())).isNotBlank();
    expr.children().forEach(child -> quoteAll(query, child));
  }
}
