package io.cutcheck.query.proof;

import com.fasterxml.jackson.core.JsonGenerator;
import io.cutcheck.query.Span;
import io.cutcheck.query.proof.Derivation.Alternatives;
import io.cutcheck.query.proof.Derivation.Bottleneck;
import io.cutcheck.query.proof.Derivation.Bounds;
import io.cutcheck.query.proof.Derivation.Case;
import io.cutcheck.query.proof.Derivation.Cases;
import io.cutcheck.query.proof.Derivation.Conjuncts;
import io.cutcheck.query.proof.Derivation.CountWeakening;
import io.cutcheck.query.proof.Derivation.Elimination;
import io.cutcheck.query.proof.Derivation.EndOfRun;
import io.cutcheck.query.proof.Derivation.FirstTime;
import io.cutcheck.query.proof.Derivation.Join;
import io.cutcheck.query.proof.Derivation.MutualExclusion;
import io.cutcheck.query.proof.Derivation.PairSweep;
import io.cutcheck.query.proof.Derivation.SchedulesSearched;
import io.cutcheck.query.proof.Derivation.Searched;
import io.cutcheck.query.proof.Derivation.Staircases;
import io.cutcheck.query.proof.Derivation.StateSplit;
import io.cutcheck.query.proof.Derivation.SumBounds;
import io.cutcheck.query.proof.Derivation.SumSplit;
import io.cutcheck.query.proof.Derivation.TimeSplit;
import java.io.IOException;
import java.util.List;
import java.util.Locale;

/**
 * Writes a derivation as JSON: an object for each step, whose first key, "step", names its kind.
 */
final class DerivationWriter {
  private interface Item<T> {
    void write(T item) throws IOException;
  }

  private final JsonGenerator json;

  DerivationWriter(JsonGenerator json) {
    this.json = json;
  }

  void write(Derivation derivation) throws IOException {
    json.writeStartObject();
    switch (derivation) {
      case Alternatives it -> step("alternatives").list("children", it.operands(), this::write);
      case Join it ->
          step("join")
              .list("loops", it.plan().loops(), this::loop)
              .list("groups", it.plan().groups(), this::ints);
      case Bounds _ -> step("bounds");
      case Elimination _ -> step("elimination");
      case MutualExclusion it -> step("mutual_exclusion").ints("starts", it.starts());
      case Derivation.DirectMessages it -> step("direct_messages").number("process", it.process());
      case PairSweep _ -> step("pair_sweep");
      case Searched it -> step("searched").number("steps", it.steps());
      case Cases it ->
          step("cases").list("cases", it.cases(), this::oneCase).child("rest", it.rest());
      case Conjuncts it ->
          step("conjuncts").list("kept", it.kept(), this::ints).child("rest", it.rest());
      case StateSplit it ->
          step("state_split")
              .number("process", it.process())
              .ints("starts", it.starts())
              .ints("case_of_stretch", it.caseOfStretch())
              .list("children", it.cases(), this::write);
      case TimeSplit it ->
          step("time_split").ints("chain", it.chain()).list("children", it.windows(), this::write);
      case SumSplit it ->
          step("sum_split")
              .number("sum", it.sum())
              .number("threshold", it.threshold())
              .child("below", it.below())
              .child("at_least", it.atLeast());
      case SumBounds it ->
          step("sum_bounds").list("bounds", it.bounds(), this::bound).child("rest", it.rest());
      case Staircases it ->
          step("staircases")
              .list("staircases", it.staircases(), this::staircase)
              .child("rest", it.rest());
      case CountWeakening it -> {
        step("count_weakening");
        json.writeStringField("weakening", it.weakening().name().toLowerCase(Locale.ROOT));
        child("rest", it.rest());
      }
      case Derivation.Factoring it -> step("factoring").child("rest", it.rest());
      case Derivation.Induction it -> step("induction").child("rest", it.rest());
      case Derivation.Invariant _ -> step("invariant");
      case EndOfRun _ -> step("end_of_run");
      case Bottleneck it ->
          step("bottleneck")
              .ints("after", it.after())
              .ints("before", it.before())
              .child("inside", it.inside());
      case FirstTime it ->
          step("first_time")
              .ints("processes", it.processes())
              .child("reached", it.reached())
              .child("missed", it.missed());
      case SchedulesSearched it ->
          step("schedules_searched").ints("processes", it.processes()).number("steps", it.steps());
    }
    json.writeEndObject();
  }

  private void span(Span span) throws IOException {
    ints(new int[] {span.start(), span.end()});
  }

  private void loop(List<JoinPlan.Name> names) throws IOException {
    json.writeStartObject();
    list("names", names, this::name);
    json.writeEndObject();
  }

  private void name(JoinPlan.Name name) throws IOException {
    json.writeStartObject();
    json.writeStringField("text", name.text());
    json.writeFieldName("domain");
    span(name.domain());
    json.writeEndObject();
  }

  private void oneCase(Case it) throws IOException {
    json.writeStartObject();
    ints("processes", it.processes()).child("refutation", it.refutation());
    json.writeEndObject();
  }

  private void bound(SumBound bound) throws IOException {
    json.writeStartObject();
    list("mix", bound.mix(), it -> json.writeArray(new long[] {it.sum(), it.factor()}, 0, 2));
    number("most", bound.most()).ints("chain", bound.chain());
    list("windows", bound.windows(), this::window);
    json.writeEndObject();
  }

  private void window(SumBound.Window window) throws IOException {
    json.writeStartObject();
    number("first_tick", window.firstTick()).number("last_tick", window.lastTick());
    Flow flow = window.flow();
    ints("from", flow.from()).ints("to", flow.to()).longs("amounts", flow.amounts());
    json.writeEndObject();
  }

  private void staircase(Staircase it) throws IOException {
    json.writeStartObject();
    ints("processes", it.processes());
    json.writeBooleanField("rising", it.rising());
    longs("levels", it.levels()).ints("events", it.events());
    json.writeEndObject();
  }

  private DerivationWriter step(String kind) throws IOException {
    json.writeStringField("step", kind);
    return this;
  }

  private DerivationWriter child(String key, Derivation child) throws IOException {
    json.writeFieldName(key);
    write(child);
    return this;
  }

  private <T> DerivationWriter list(String key, List<T> items, Item<T> shape) throws IOException {
    json.writeArrayFieldStart(key);
    for (T item : items) {
      shape.write(item);
    }
    json.writeEndArray();
    return this;
  }

  private DerivationWriter number(String key, long value) throws IOException {
    json.writeNumberField(key, value);
    return this;
  }

  private DerivationWriter ints(String key, int[] values) throws IOException {
    json.writeFieldName(key);
    ints(values);
    return this;
  }

  private void ints(int[] values) throws IOException {
    json.writeArray(values, 0, values.length);
  }

  private DerivationWriter longs(String key, long[] values) throws IOException {
    json.writeFieldName(key);
    json.writeArray(values, 0, values.length);
    return this;
  }
}
