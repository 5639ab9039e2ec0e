package io.cutcheck.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.fit.Fitter;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import io.cutcheck.trace.ValueType;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FitTest {
  static final Trace TRACE = trace();

  private static final Map<String, UnsetType> UNSET =
      Map.of(
          "crashed",
          UnsetType.plain(ValueType.BOOLEAN),
          "errors",
          UnsetType.plain(ValueType.INTEGER),
          "mood",
          UnsetType.plain(ValueType.STRING));

  private static Trace trace() {
    Map<String, String> logs =
        Map.of(
            "c1.jsonl",
            """
            {"init":{"role":"client","big":0,"least":-9223372036854775808,"x":1,"y":0}}
            {"send":[{"id":"a","to":"r1","data":{"kind":"pay","credits":9223372036854775800}}]}
            {"send":[{"id":"b","to":"r2","data":{"kind":"ping","credits":7}}]}
            """,
            "r1.jsonl",
            """
            {"init":{"role":"replica","committed":0,"big":4611686018427387904,"x":1,"y":0}}
            {"recv":["a"],"set":{"holds_lease":true,"committed":3}}
            {"set":{"holds_lease":false,"committed":5}}
            """,
            "r2.jsonl",
            """
            {"init":{"role":"replica","big":1,"x":1,"y":4611686018427387904}}
            {"set":{"committed":1}}
            """);
    try {
      return Traces.read(RunSource.ofLogs("run", logs));
    } catch (RejectedRun | IOException e) {
      throw new AssertionError(e);
    }
  }

  private static Fit fit(String predicate) {
    return new Fitter(TRACE)
        .fit(Queries.parse("possibly " + predicate), UNSET, ClockSkew.UNBOUNDED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
          count(p.hold_lease for p in procs) >= 2        @ hold_lease @ did you mean "holds_lease"?
          any(p["zzz"] for p in procs)                   @ p["zzz"]   @ unset
          any(m.credit > 1 for m in inflight)            @ credit     @ did you mean "credits"?
          any(m.to == "r1" for m in inflight)            @ to         @ dst(m)
          any(p.credits > 1 for p in procs)              @ credits    @ a field of messages
          proc("r01").holds_lease                        @ "r01"      @ did you mean "r1"?
          any(dst(m) == "r01" for m in inflight)         @ "r01"      @ no process
          any("r01" != src(m) for m in inflight)         @ "r01"      @ no process
          any(name(p) not in ["r1", "r3"] for p in procs) @ "r3"      @ no process
          any(name(p) == ("r1" if true else "r3") for p in procs) @ "r3" @ no process
          any(true for p in procs("n*"))                 @ procs("n*") @ no process of this run matches
          any(true for p, q in pairs(procs("r")))        @ pairs(procs("r")) @ matches
          false and proc("r1").nothing                   @ nothing    @ no variable
          1                                              @ 1          @ expected a boolean
          not proc("r1").committed                       @ proc("r1").committed @ expected a boolean
          sum(p.holds_lease for p in procs) > 1          @ p.holds_lease @ use count
          count(p.x for p in procs) > 1                  @ p.x        @ expected a boolean
          any(true for p in procs if p.role)             @ p.role     @ expected a boolean
          true == 1                                      @ 1          @ can't compare
          "a" < "b"                                      @ "a"        @ expected an integer
          1 in [1, "a"]                                  @ "a"        @ can't compare
          (1 if true else "a") == 1                      @ "a"        @ expected an integer
          any(p.errors for p in procs)                   @ p.errors   @ expected a boolean
          proc("r1").big * 2 > 0                         @ proc("r1").big * 2 @ 64 bits
          any(p.big + q.y > 0 for p, q in pairs(procs))  @ p.big + q.y @ 64 bits
          sum(p.big + p.y for p in procs) > 0            @ sum(p.big + p.y for p in procs) @ 64 bits
          sum(p.big for p, q in pairs(procs)) > 0        @ sum(p.big for p, q in pairs(procs)) @ 64 bits
          sum(m.credits for m in inflight) + 1 > 0       @ sum(m.credits for m in inflight) + 1 @ 64 bits
          any(true for p in procs if -p.least > 0)       @ -p.least   @ 64 bits
          abs(min(p.least for p in procs)) > 0           @ abs(min(p.least for p in procs)) @ 64 bits
          """)
  void whatDoesNotFitIsInvalid(String predicate, String place, String message) {
    QueryError error = fit(predicate).error().orElseThrow();
    assertThat(error).hasMessageContaining(message);
    assertThat(error.span().in("possibly " + predicate)).isEqualTo(place);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "proc(\"c1\").least < 9223372036854775807",
        "any((p.x * p.x + 1) % 4611686018427387904 * 4 > 0 for p in procs)",
        "proc(\"c1\").least // 2 + proc(\"c1\").least % 5 < 0",
        "min(proc(\"c1\").least, 0) == -9223372036854775808",
        "proc(\"c1\").least * 0 == 0",
        "sum(p.big for p in procs) > 0",
        "sum(m.credits for m in inflight) > 0",
        "any(p.big * p.x + p.y > 0 for p in procs)",
        "any(p.big + q.big > 0 for p, q in pairs(procs))",
        "any(p.crashed or p.errors > 0 or p.mood == \"sad\" for p in procs)",
        "any(m.errors > 0 for m in inflight if m.crashed)",
        "any(p.holds_lease and p.role == \"client\" for p in procs)",
        "any(m.kind in [\"pay\", \"ping\"] and src(m) == \"c1\" for m in inflight if lost(m))",
        "all(p.committed >= 1 for p in procs if p.role == \"replica\")",
        "all(p.committed >= 1 for p in procs(\"r*\"))",
        "all(p.role != \"replica\" or p.committed >= 1 for p in procs)",
        "any(p.committed == 3 and p.holds_lease for p in procs)",
        "all(p.committed >= 1 if name(p) != \"c1\" else true for p in procs)",
        "any(p.committed > q.committed for p, q in pairs(procs) if p.role == q.role)",
        "all(any(p.committed > 0 for m in inflight) for p in procs if p.holds_lease)",
        "sum(p.committed for p in procs) > 3",
        "any(true for p in procs if p.holds_lease and p.committed % 2 == 1)",
        "any(count(true for m in inflight if dst(m) == name(p)) > 0 for p in procs)",
      })
  void theseFitWithoutAWord(String predicate) {
    assertThat(fit(predicate).error()).isEmpty();
    assertThat(fit(predicate).warnings()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
          any(p.role == "replcia" for p in procs)        @ p.role is never "replcia" in this run; did you mean "replica"?
          any("pay" != p.role for p in procs)            @ p.role is never "pay"
          any(p.role == "" for p in procs)               @ p.role is never ""
          any(p.role == "client" for p in procs("r?"))   @ p.role is never "client"
          proc("c1").role == "replica"                   @ is never "replica"
          any(m.kind in ["pay", "pong"] for m in inflight) @ m.kind is never "pong"
          any(dst(m) == "c1" for m in inflight)          @ dst(m) is never "c1"
          any(src(m) == "r2" for m in inflight)          @ src(m) is never "r2"
          any(name(p) == "c1" for p in procs("r*"))      @ name(p) is never "c1"
          any(true for p in procs if p.x > 1)            @ the filter p.x > 1 never selects
          any(true for p in procs("r*") if p.committed == 4) @ never selects
          any(true for p in procs("r*") if p.holds_lease and p.committed == 5) @ never selects
          any(true for m in inflight if m.kind == "pay" and lost(m)) @ never selects
          any(true for m in inflight if src(m) == dst(m)) @ never selects
          any(true for p, q in pairs(procs) if p.holds_lease and q.holds_lease) @ never selects
          any(true for p, q in pairs(procs("c1")) if true) @ never selects
          all(p.committed >= 1 for p in procs)           @ p.committed reads as 0 for c1,
          min(p.committed for p in procs) > 0            @ for c1,
          sum(max(p.committed, 1) for p in procs) > 0    @ for c1,
          any(p.committed + 1 in [1] for p in procs)     @ for c1,
          any(p.committed > 3 and p.committed > 4 for p in procs) @ for c1,
          any(p.least < 0 for p in procs)                @ for r1 and 1 more
          proc("c1").committed > 1                       @ for c1,
          any(p.role == "replica" and q.committed > p.committed for p, q in pairs(procs)) @ q.committed reads
          all(all(p.committed > 0 for p in procs) for p in procs if p.role == "replica") @ for c1,
          """)
  void signsOfATypoAreWarnedAbout(String predicate, String warning) {
    assertThat(fit(predicate).warnings()).singleElement().asString().contains(warning);
  }

  @Test
  void whatIsNotDeclaredUnsetMustExist() {
    Query query = Queries.parse("possibly any(p.crashed for p in procs)");
    assertThat(new Fitter(TRACE).fit(Question.of("q", query)).error()).isPresent();
  }

  @Test
  void deeplyNestedAggregatesAreFittedInBoundedTime() {
    String nest = "sum(".repeat(60) + "p.x" + " for p in procs if p.role != \"client\")".repeat(60);
    assertThat(fit(nest + " > 0").error().orElseThrow()).hasMessageContaining("64 bits");
    assertThat(fit(nest.replace("sum", "max") + " > 0").warnings()).isEqualTo(List.of());
  }
}
