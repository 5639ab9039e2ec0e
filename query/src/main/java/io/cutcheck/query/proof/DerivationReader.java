package io.cutcheck.query.proof;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.cutcheck.query.Span;
import io.cutcheck.query.proof.Derivation.Alternatives;
import io.cutcheck.query.proof.Derivation.Bottleneck;
import io.cutcheck.query.proof.Derivation.Case;
import io.cutcheck.query.proof.Derivation.Cases;
import io.cutcheck.query.proof.Derivation.Conjuncts;
import io.cutcheck.query.proof.Derivation.CountWeakening;
import io.cutcheck.query.proof.Derivation.FirstTime;
import io.cutcheck.query.proof.Derivation.Join;
import io.cutcheck.query.proof.Derivation.MutualExclusion;
import io.cutcheck.query.proof.Derivation.SchedulesSearched;
import io.cutcheck.query.proof.Derivation.Searched;
import io.cutcheck.query.proof.Derivation.Staircases;
import io.cutcheck.query.proof.Derivation.StateSplit;
import io.cutcheck.query.proof.Derivation.SumBounds;
import io.cutcheck.query.proof.Derivation.SumSplit;
import io.cutcheck.query.proof.Derivation.TimeSplit;
import io.cutcheck.query.proof.Derivation.Weakening;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;

/**
 * Reads what {@link DerivationWriter} wrote, with keys in any order. An instance wraps one JSON
 * object. Only the shape is checked here: whether the numbers fit the run is the checker's concern.
 */
final class DerivationReader {
  private final Map<?, ?> fields;

  private DerivationReader(Object object) {
    this.fields = as(Map.class, object, "an object");
  }

  /** Reads the value at whose first token the parser stands. */
  static Derivation read(JsonParser json) throws IOException {
    try {
      return derivation(value(json));
    } catch (IllegalArgumentException | ArithmeticException e) {
      throw new JsonParseException(json, "not a proof: " + e.getMessage(), e);
    }
  }

  private static Derivation derivation(Object object) {
    return new DerivationReader(object).step();
  }

  private Derivation step() {
    return switch (text("step")) {
      case "alternatives" -> new Alternatives(children());
      case "join" -> new Join(joinPlan());
      case "bounds" -> Derivation.BOUNDS;
      case "elimination" -> Derivation.ELIMINATION;
      case "mutual_exclusion" -> new MutualExclusion(ints("starts"));
      case "direct_messages" -> new Derivation.DirectMessages(integer("process"));
      case "pair_sweep" -> Derivation.PAIR_SWEEP;
      case "searched" -> new Searched(number("steps"));
      case "cases" -> new Cases(objects("cases", DerivationReader::oneCase), child("rest"));
      case "conjuncts" -> new Conjuncts(list("kept", DerivationReader::toInts), child("rest"));
      case "state_split" ->
          new StateSplit(integer("process"), ints("starts"), ints("case_of_stretch"), children());
      case "time_split" -> new TimeSplit(ints("chain"), children());
      case "sum_split" ->
          new SumSplit(number("sum"), number("threshold"), child("below"), child("at_least"));
      case "sum_bounds" -> new SumBounds(objects("bounds", DerivationReader::bound), child("rest"));
      case "staircases" ->
          new Staircases(objects("staircases", DerivationReader::staircase), child("rest"));
      case "count_weakening" ->
          new CountWeakening(
              Weakening.valueOf(text("weakening").toUpperCase(Locale.ROOT)), child("rest"));
      case "factoring" -> new Derivation.Factoring(child("rest"));
      case "induction" -> new Derivation.Induction(child("rest"));
      case "invariant" -> Derivation.INVARIANT;
      case "end_of_run" -> Derivation.END_OF_RUN;
      case "bottleneck" -> new Bottleneck(ints("after"), ints("before"), child("inside"));
      case "first_time" -> new FirstTime(ints("processes"), child("reached"), child("missed"));
      case "schedules_searched" -> new SchedulesSearched(ints("processes"), number("steps"));
      default -> throw new IllegalArgumentException("no step is called " + text("step"));
    };
  }

  /** A proof of an earlier version has no plan. */
  private JoinPlan joinPlan() {
    return fields.containsKey("loops")
        ? new JoinPlan(
            objects("loops", loop -> loop.objects("names", DerivationReader::name)),
            list("groups", DerivationReader::toInts))
        : JoinPlan.AS_WRITTEN;
  }

  private JoinPlan.Name name() {
    return new JoinPlan.Name(text("text"), span(fields.get("domain")));
  }

  private Case oneCase() {
    return new Case(ints("processes"), child("refutation"));
  }

  private SumBound bound() {
    return new SumBound(
        list("mix", it -> new SumBound.Multiple(pair(it)[0], pair(it)[1])),
        number("most"),
        ints("chain"),
        objects("windows", DerivationReader::window));
  }

  private SumBound.Window window() {
    Flow flow = new Flow(ints("from"), ints("to"), longs("amounts"));
    if (Arrays.stream(flow.amounts()).anyMatch(amount -> amount < 0)) {
      throw new IllegalArgumentException("a flow has a negative amount");
    }
    return new SumBound.Window(integer("first_tick"), integer("last_tick"), flow);
  }

  private Staircase staircase() {
    boolean rising = as(Boolean.class, fields.get("rising"), "a boolean for rising");
    return new Staircase(ints("processes"), rising, longs("levels"), ints("events"));
  }

  private static Span span(Object value) {
    return new Span(Math.toIntExact(pair(value)[0]), Math.toIntExact(pair(value)[1]));
  }

  private Derivation child(String key) {
    return derivation(fields.get(key));
  }

  private List<Derivation> children() {
    return list("children", DerivationReader::derivation);
  }

  private <T> List<T> objects(String key, Function<DerivationReader, T> shape) {
    return list(key, it -> shape.apply(new DerivationReader(it)));
  }

  private <T> List<T> list(String key, Function<Object, T> shape) {
    if (fields.get(key) instanceof long[] numbers && numbers.length == 0) {
      return List.of();
    }
    List<?> items = as(List.class, fields.get(key), "a list for " + key);
    return items.stream().map(shape).toList();
  }

  private String text(String key) {
    return as(String.class, fields.get(key), "a string for " + key);
  }

  private long number(String key) {
    return as(Long.class, fields.get(key), "an integer for " + key);
  }

  private int integer(String key) {
    return Math.toIntExact(number(key));
  }

  private long[] longs(String key) {
    return as(long[].class, fields.get(key), "integers for " + key);
  }

  private int[] ints(String key) {
    return toInts(longs(key));
  }

  private static int[] toInts(Object numbers) {
    return Arrays.stream(as(long[].class, numbers, "integers"))
        .mapToInt(Math::toIntExact)
        .toArray();
  }

  private static long[] pair(Object value) {
    if (value instanceof long[] numbers && numbers.length == 2) {
      return numbers;
    }
    throw new IllegalArgumentException("expected two integers");
  }

  private static <T> T as(Class<T> type, Object value, String expected) {
    if (!type.isInstance(value)) {
      throw new IllegalArgumentException("expected " + expected);
    }
    return type.cast(value);
  }

  /**
   * A map, a list, a string, a boolean or a long. A list of integers, or of nothing, is an array.
   */
  private static Object value(JsonParser json) throws IOException {
    return switch (json.currentToken()) {
      case START_OBJECT -> {
        Map<String, Object> object = new HashMap<>();
        for (String key; (key = json.nextFieldName()) != null; ) {
          json.nextToken();
          object.put(key, value(json));
        }
        yield object;
      }
      case START_ARRAY -> array(json);
      case VALUE_NUMBER_INT -> json.getLongValue();
      case VALUE_TRUE, VALUE_FALSE -> json.getBooleanValue();
      case VALUE_STRING -> json.getText();
      case null, default -> throw new IllegalArgumentException("unexpected " + json.getText());
    };
  }

  private static Object array(JsonParser json) throws IOException {
    LongArrayList numbers = new LongArrayList();
    List<Object> others = new ArrayList<>();
    while (json.nextToken() != JsonToken.END_ARRAY) {
      if (json.currentToken() == JsonToken.VALUE_NUMBER_INT) {
        numbers.add(json.getLongValue());
      } else {
        others.add(value(json));
      }
    }
    if (!others.isEmpty() && !numbers.isEmpty()) {
      throw new IllegalArgumentException("a list mixes integers with other values");
    }
    return others.isEmpty() ? numbers.toLongArray() : others;
  }
}
