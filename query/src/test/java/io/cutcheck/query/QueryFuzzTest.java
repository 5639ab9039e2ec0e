package io.cutcheck.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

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

  @FuzzTest(maxDuration = "3m")
  void suites(byte[] input) {
    try {
      assertThat(Suite.parse(new String(input, UTF_8)).questions()).isNotEmpty();
    } catch (SuiteError error) {
      assertThat(error.getMessage()).isNotBlank();
    }
  }
}
