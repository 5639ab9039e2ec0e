package io.cutcheck.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.fit.Fitter;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import io.cutcheck.trace.ValueType;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Questions that would pass because they look at nothing must not pass in silence. */
class EmptyPassesTest {
  private static final Map<String, String> LOGS =
      Map.of(
          "az-1.jsonl",
          """
          {"init":{"role":"authoriser","up":true,"leads":false}}
          {"recv":["a"],"set":{"hold":{"p1":5},"leads":true,"panicked":true}}
          {"send":[{"id":"c","to":"gw-1","data":{"kind":"reply","ok":true}}]}
          """,
          "az-2.jsonl",
          """
          {"init":{"role":"authoriser","up":true,"leads":false}}
          {"set":{"hold":{"p1":5},"up":false}}
          """,
          "gw-1.jsonl",
          """
          {"init":{"role":"gateway","up":true}}
          {"send":[{"id":"a","to":"az-1","data":{"kind":"pay","amount":5}}]}
          {"send":[{"id":"b","to":"az-2","data":{"kind":"ping"}}]}
          """,
          "gw-2.jsonl",
          """
          {"init":{"role":"gateway","up":true}}
          """,
          "spare-1.jsonl",
          """
          {"init":{"role":"spare","up":true,"hold":{}}}
          """,
          "spare-2.jsonl",
          """
          {"init":{"role":"spare","up":true}}
          {"set":{"hold":null}}
          """);

  private static List<String> warnings(String predicate, Map<String, String> logs)
      throws RejectedRun, IOException {
    Fit fit =
        new Fitter(Traces.read(RunSource.ofLogs("run", logs)))
            .fit(
                Queries.parse("possibly " + predicate),
                Map.of("panicked", UnsetType.plain(ValueType.BOOLEAN)),
                ClockSkew.UNBOUNDED);
    assertThat(fit.error()).isEmpty();
    return fit.warnings();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
          any(true for p in procs("gw-*") for k in p.hold)                @ p.hold is read only on processes that never have "hold", unlike az-1 and 3 more
          any(k in q.hold for q in procs("gw-*") for k in keys("hold"))   @ q.hold is read only
          sum(p.hold["p1"] for p in procs if p.role == "gateway") > 0     @ p.hold is read only
          sum(len(p.hold) for p in procs("gw-?")) > 0                     @ p.hold is read only
          any(true for p in procs for k in p.hold if p.role == "gateway") @ p.hold is read only
          any(p.leads for p in procs("gw-*"))                             @ p.leads is read only
          any(prev(e).leads for e in events("gw-*"))                      @ prev(e).leads is read only
          any(s.leads for p in procs if name(p) == "gw-1" for s in history(p)) @ s.leads is read only
          any(s.leads for p in procs for s in history(p) if s.role == "spare") @ s.leads is read only
          any(p.leads and q.leads for p, q in pairs(procs) if q.role == "gateway") @ q.leads is read only
          proc("gw-1").leads                                              @ proc("gw-1").leads is read only
          sum(m.amount for m in inflight if m.kind == "ping") > 0         @ m.amount is read only on messages
          any(not m.ok for m in sent if src(m) == "gw-1")                 @ m.ok is read only on messages
          any(m.ok for m in received)                                     @ m.ok is read only on messages
          any(sender(m).leads for m in sent if m.kind == "pay")           @ sender(m).leads is read only
          any(name(p) != name(p) for p, q in pairs(procs))                @ name(p) != name(p) has the same expression on both sides
          any((p.hold[k]+1) > p.hold[k] + 1 for p in procs for k in p.hold) @ has the same expression
          any(m != m for m in sent for n in sent)                         @ m != m has the same
          any(prev(p) == prev(p) for p in procs)                          @ has the same
          any(p.up and p.leads and not p.up for p, q in pairs(procs))     @ p.up and not p.up are never both true
          any(not (p.up or p.leads) and (true and (p.up or p.leads)) for p in procs) @ never both true
          any(p.role == "spare" and "spare" != p.role for p in procs)     @ never both true
          any(len(p.hold) < 1 and 1 <= len(p.hold) for p in procs)        @ never both true
          any(k in p.hold and k not in p.hold for p in procs for k in keys("hold")) @ never both true
          """)
  void warns(String predicate, String warning) throws RejectedRun, IOException {
    assertThat(warnings(predicate, LOGS)).singleElement().asString().contains(warning);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "any(p.leads for p in procs)",
        "any(true for p in procs(\"spare-1\") for k in p.hold)",
        "len(proc(\"spare-2\").hold) > 0",
        "any(p.panicked for p in procs(\"gw-*\"))",
        "any(p.leads for p in procs if not p.up)",
        "any(q.leads for p, q in pairs(procs) if p.role == \"gateway\" and p.role == q.role)",
        "any(p.role == \"gateway\" and p.leads for p in procs)",
        "any(true for m in inflight if not m.ok)",
        "any(m.amount > 1 for m in inflight if m.kind in [\"ping\", \"pay\"])",
        "any(receiver(m).leads for m in received if m.kind == \"pay\")",
        "any(p.up and not q.up and p != q for p in procs for q in procs)",
        "any(p.up and not prev(p).up or not p.up for p in procs)",
        "any(len(p.hold) < 1 and len(p.hold) > 1 for p in procs)",
      })
  void staysSilent(String predicate) throws RejectedRun, IOException {
    assertThat(warnings(predicate, LOGS)).isEmpty();
  }

  @Test
  void warnsOfARunWithNoEvents() throws RejectedRun, IOException {
    Map<String, String> logs = Map.of("a.jsonl", "{\"init\":{\"up\":false}}\n");
    assertThat(warnings("any(p.up for p in procs)", logs))
        .singleElement()
        .asString()
        .contains("no events");
  }
}
