package io.cutcheck.query.proof;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A proof as JSON. Reading is strict: any other shape is a {@link JsonParseException}. */
final class ProofJson {
  private ProofJson() {}

  static void write(Proof proof, JsonGenerator json) throws IOException {
    json.writeStartObject();
    if (proof.derivation() != null) {
      json.writeFieldName("derivation");
      new DerivationWriter(json).write(proof.derivation());
    }
    if (proof.gap() != null) {
      json.writeObjectFieldStart("gap");
      json.writeStringField("claim", proof.gap().claim());
      json.writeStringField("trusted", proof.gap().trusted());
      json.writeEndObject();
    }
    json.writeEndObject();
  }

  static Proof read(JsonParser json) throws IOException {
    List<Flow> flows = new ArrayList<>();
    List<Map<String, long[]>> gates = new ArrayList<>();
    Derivation derivation = null;
    Gap gap = null;
    require(json, json.currentToken() == JsonToken.START_OBJECT, "an object");
    try {
      for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
        JsonToken start = json.nextToken();
        if (key.equals("derivation")) {
          derivation = DerivationReader.read(json);
          continue;
        }
        if (key.equals("gap")) {
          Map<String, String> texts = object(json, ProofJson::text, "claim", "trusted");
          gap = new Gap(texts.get("claim"), texts.get("trusted"));
          continue;
        }
        require(json, key.equals("flows") || key.equals("gates"), "derivation or gap");
        require(json, start == JsonToken.START_ARRAY, "a list");
        while (json.nextToken() != JsonToken.END_ARRAY) {
          if (key.equals("flows")) {
            var flow = object(json, ProofJson::numbers, "from", "to", "amounts");
            flows.add(
                new Flow(events(flow.get("from")), events(flow.get("to")), flow.get("amounts")));
          } else {
            gates.add(object(json, ProofJson::numbers, "after", "before"));
          }
        }
      }
      if (derivation == null && !(flows.isEmpty() && gates.isEmpty())) {
        derivation = ofVersion1(flows, gates);
      }
    } catch (IllegalArgumentException | ArithmeticException e) {
      throw new JsonParseException(json, "not a proof: " + e.getMessage(), e);
    }
    return new Proof(derivation, gap);
  }

  /** Version 1.0 wrote flows over the whole run, without naming their sums, and one bottleneck. */
  private static Derivation ofVersion1(List<Flow> flows, List<Map<String, long[]>> gates) {
    List<SumBound> bounds = new ArrayList<>();
    for (Flow flow : flows) {
      bounds.add(
          new SumBound(
              List.of(), Long.MIN_VALUE, new int[0], List.of(new SumBound.Window(0, 0, flow))));
    }
    Derivation sums = new Derivation.SumBounds(bounds, Derivation.BOUNDS);
    return gates.isEmpty()
        ? sums
        : new Derivation.Bottleneck(
            events(gates.getFirst().get("after")), events(gates.getFirst().get("before")), sums);
  }

  private interface Reader<T> {
    T read(JsonParser json) throws IOException;
  }

  private static <T> Map<String, T> object(JsonParser json, Reader<T> reader, String... keys)
      throws IOException {
    require(json, json.currentToken() == JsonToken.START_OBJECT, "an object");
    Map<String, T> values = new HashMap<>();
    for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
      json.nextToken();
      values.put(key, reader.read(json));
    }
    require(json, values.keySet().equals(Set.of(keys)), "the keys " + Arrays.toString(keys));
    return values;
  }

  private static String text(JsonParser json) throws IOException {
    require(json, json.currentToken() == JsonToken.VALUE_STRING, "a string");
    return json.getText();
  }

  private static long[] numbers(JsonParser json) throws IOException {
    require(json, json.currentToken() == JsonToken.START_ARRAY, "a list");
    LongArrayList numbers = new LongArrayList();
    while (json.nextToken() != JsonToken.END_ARRAY) {
      require(json, json.currentToken() == JsonToken.VALUE_NUMBER_INT, "an integer");
      numbers.add(json.getLongValue());
    }
    return numbers.toLongArray();
  }

  private static int[] events(long[] numbers) {
    return Arrays.stream(numbers).mapToInt(Math::toIntExact).toArray();
  }

  private static void require(JsonParser json, boolean met, String expected) throws IOException {
    if (!met) {
      throw new JsonParseException(json, "not a proof: expected " + expected);
    }
  }
}
