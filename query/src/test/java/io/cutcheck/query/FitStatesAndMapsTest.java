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

/** Errors and warnings about maps, earlier states, timestamps and skew. */
class FitStatesAndMapsTest {
  static final Trace TRACE =
      read(
          """
          {"init":{"up":true,"term":1,"txn":{"t1":"open"},"empty":{}}}
          {"ts":20,"label":"start","send":[{"id":"a","to":"b","data":{"kind":"pay","txn":"t1"}}]}
          {"ts":21,"set":{"term":2,"txn":{"t1":"done"},"log":{"1":5,"2":4611686018427387904}}}
          {"ts":22,"send":[{"id":"gone","to":"b","data":{"kind":"ping"}}]}
          """,
          """
          {"recv":["a"]}
          {"ts":13,"set":{"odd":{"1":true,"01":true},"log":{"1":4611686018427387904}}}
          {"ts":30,"send":[{"id":"b","to":"a","data":{"kind":"ack"}}]}
          """);

  private static final Map<String, UnsetType> UNSET =
      Map.of(
          "locks",
          new UnsetType(ValueType.STRING, ValueType.INTEGER),
          "mood",
          UnsetType.plain(ValueType.STRING));

  private static Trace read(String a, String b) {
    try {
      return Traces.read(RunSource.ofLogs("run", Map.of("a.jsonl", a, "b.jsonl", b)));
    } catch (RejectedRun | IOException e) {
      throw new AssertionError(e);
    }
  }

  private static Fit fit(Trace trace, String predicate, String skew) {
    return new Fitter(trace)
        .fit(Queries.parse("possibly " + predicate), UNSET, ClockSkew.parse(skew));
  }

  private static Fit fit(String predicate) {
    return fit(TRACE, predicate, "inf");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
          any(p.txn == "a" for p in procs)               @ p.txn      @ is a map; read a key, as in p.txn[k]
          any(p.term["a"] > 0 for p in procs)            @ p.term     @ plain variable
          any(true for k in keys("term"))                @ keys("term") @ plain variable
          any(true for k in keys("tnx"))                 @ keys("tnx") @ did you mean "txn"?
          any(len(p.empty) > 0 for p in procs)           @ empty      @ declare it by a sample
          any(p.txn[p.up] == "" for p in procs)          @ p.up       @ a key is a string or an integer
          any(p.txn["t1"] for p in procs)                @ p.txn["t1"] @ expected a boolean
          any(k > 0 for k in keys("odd"))                @ k          @ because "01" is not a plain integer
          any(k == 1 for k in keys("txn"))               @ 1          @ can't compare
          any(k + 0 == "1" for k in keys("log"))         @ "1"        @ can't compare
          any(receiver(m).up for m in sent)              @ m          @ for m in received
          any(true for m in inflight for s in history(prev(receiver(m)))) @ m @ for m in received
          any(true for e in events("c*"))                @ events("c*") @ no process of this run matches
          any(true for s in history(prev(proc("c"))))    @ "c"        @ no process
          any(label(e) > 0 for e in events)              @ label(e)   @ expected an integer
          any(deliveries(m) for m in sent)               @ deliveries(m) @ expected a boolean
          any(p.locks == "" for p in procs)              @ p.locks    @ is a map
          any(p.mood["a"] == "" for p in procs)          @ mood       @ no map
          sum(p.log[1] + p.log[2] for p in procs) > 0    @ sum(p.log[1] + p.log[2] for p in procs) @ 64 bits
          sum(e.log[2] for e in events) > 0              @ sum(e.log[2] for e in events) @ 64 bits
          sum(p.log[i] for p in procs for i in p.log) > 0 @ sum(p.log[i] for p in procs for i in p.log) @ 64 bits
          any(ts(p) * 922337203685477580 > 0 for p in procs) @ ts(p) * 922337203685477580 @ 64 bits
          """)
  void whatDoesNotFitIsInvalid(String predicate, String place, String message) {
    QueryError error = fit(predicate).error().orElseThrow();
    assertThat(error).hasMessageContaining(message);
    assertThat(error.span().in("possibly " + predicate)).isEqualTo(place);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "any(k == \"1\" or k in [\"2\", 1] or k > 0 for k in keys(\"log\"))",
        "any(i == k for i in keys(\"log\") for k in keys(\"odd\") if k == i)",
        "sum(p.log[i] for p in procs(\"a\") for i in p.log) > 0",
        "any(p.log[1] > 0 and p.txn[\"t1\"] == \"\" for p in procs)",
        "any(p.locks[i + 1] == \"x\" for p in procs for i in p.locks if i > 3 and \"7\" in"
            + " p.locks)",
        "any(e.term > prev(e).term for e in events if e.up)",
        "any(s.term > p.term for p in procs if p.up for s in history(p) if s != p)",
        "any(sender(m).term > 1 for m in sent if m.kind == \"pay\")",
        "any(sender(m).term > 1 for m in received)",
        "any(true for e in events if label(e) == \"start\" and ts(e) == 20)",
        "any(true for p in procs for k in p.txn if p.txn[k] == \"done\" and prev(p).txn[k] =="
            + " \"open\")",
        "any(true for m in sent for n in sent if m != n and before(sender(m), sender(n)))",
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
          any(p.txn["t2"] == "" for p in procs)          @ "txn" never has the key "t2"
          any(3 in p.log for p in procs)                 @ "log" never has the key "3"
          any(k == "t2" for k in keys("txn"))            @ "txn" never has the key "t2"
          any(k in [1, 3] for k in keys("log"))          @ "log" never has the key "3"
          any(p.txn["t1"] == "dnoe" for p in procs)      @ did you mean "done"?
          any(label(e) == "stat" for e in events)        @ label(e) is never "stat" in this run; did you mean "start"?
          any(label(e) == "start" for e in events("b"))  @ label(e) is never "start"
          any(true for e in events if seq(e) == 0)       @ never selects
          any(true for e in events("a") if e.term < prev(e).term) @ never selects
          any(true for m in received if m.kind == "ping") @ never selects
          any(true for m in sent if deliveries(m) > 1)   @ never selects
          any(true for m in sent for n in sent if m != n and m.kind == n.kind) @ never selects
          any(true for p in procs for k in p.txn if p.txn[k] == "") @ never selects
          any(true for p in procs("b") for i in p.log if i > 1) @ never selects
          any(true for s in history(proc("a")) if not s.up) @ never selects
          any(e.term > 0 for e in events)                @ e.term reads as 0 for b,
          any(prev(p).term > 0 for p in procs)           @ prev(p).term reads as 0 for b,
          any(s.term > 0 for p in procs for s in history(p)) @ s.term reads as 0 for b,
          any(sender(m).term > 0 for m in sent)          @ sender(m).term reads as 0 for b,
          """)
  void signsOfATypoAreWarnedAbout(String predicate, String warning) {
    assertThat(fit(predicate).warnings()).singleElement().asString().contains(warning);
  }

  @Test
  void whatTheRunLacksBecomesItsZero() {
    Expr resolved =
        fit("any(p.mood == p.locks[1] or 1 not in p.locks for p in procs)").query().predicate();
    assertThat(resolved.toString())
        .doesNotContain("mood", "locks")
        .contains("BooleanLiteral[value=true");
  }

  @Test
  void aSkewThatContradictsTheLogsNamesTwoEventsAndTheLeastSkew() {
    assertThat(fit(TRACE, "true", "6.999").error().orElseThrow())
        .hasMessageContaining("a.jsonl:2 (ts 20) comes before b.jsonl:2 (ts 13)")
        .hasMessageEndingWith("allows is 7");
    assertThat(fit(TRACE, "true", "7").error()).isEmpty();
  }

  @Test
  void timestampsMustExistAndFit() {
    String usesTs = "any(ts(p) > 0 for p in procs)";
    Trace untimed = read("{}", "");
    assertThat(fit(untimed, usesTs, "inf").error().orElseThrow()).hasMessageContaining("has a ts");
    assertThat(fit(untimed, "true", "1").warnings()).singleElement().asString().contains("skew");
    assertThat(fit(read("{\"ts\":1e19}", ""), usesTs, "inf").error().orElseThrow())
        .hasMessageContaining("a.jsonl:1 does not fit 64 bits");
    assertThat(fit(read("{\"ts\":1e19}", ""), "true", "1").error()).isEmpty();
    assertThat(fit(read("{\"ts\":1e99999}", ""), "true", "1").error()).isPresent();
    assertThat(fit(read("{\"ts\":1.0}", ""), usesTs, "inf").warnings()).isEmpty();
    assertThat(fit(read("{\"ts\":1.5}", ""), usesTs, "inf").warnings())
        .singleElement()
        .asString()
        .contains("rounds down");
  }

  @Test
  void onlyAnImportedRunWarnsOfAVariableThatHasNoValueYet() {
    String late = "{\"set\":{\"state\":\"on\"}}";
    String marker = "{\"init\":{\"" + Trace.INFERRED_MESSAGES + "\":true%s}}\n";
    String query = "all(p.state == \"on\" for p in procs)";
    Trace imported = read(marker.formatted(",\"state\":\"on\""), marker.formatted("") + late);
    assertThat(fit(imported, query, "inf").warnings())
        .singleElement()
        .asString()
        .startsWith("\"state\" has no value on b until an event sets it");
    assertThat(fit(imported, query.replace("procs", "procs(\"a\")"), "inf").warnings()).isEmpty();
    assertThat(fit(imported, query.replace("procs", "events"), "inf").warnings()).isEmpty();
    assertThat(fit(read(late, late), query, "inf").warnings()).isEmpty();
  }

  @Test
  void andOfOneThatAProcessNeverSets() {
    String marker = "{\"init\":{\"" + Trace.INFERRED_MESSAGES + "\":true%s}}\n";
    String all = ",\"token\":true,\"state\":\"on\",\"n\":1";
    Trace imported = read(marker.formatted(all), marker.formatted(""));
    for (String query :
        List.of(
            "count(p.token for p in procs) >= 2",
            "all(p.state == \"on\" for p in procs)",
            "sum(p.n for p in procs) >= 1",
            "all(p.n == 1 for p in procs)")) {
      assertThat(fit(imported, query, "inf").warnings())
          .as(query)
          .filteredOn(warning -> warning.contains("reads as"))
          .singleElement()
          .asString()
          .contains(" b");
      assertThat(fit(imported, query.replace("procs", "procs(\"a\")"), "inf").warnings())
          .noneMatch(warning -> warning.contains("reads as"));
    }
  }
}
