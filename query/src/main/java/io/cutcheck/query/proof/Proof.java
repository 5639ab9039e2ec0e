package io.cutcheck.query.proof;

import com.fasterxml.jackson.core.JsonGenerator;
import io.cutcheck.query.Json;
import io.cutcheck.query.JsonReader;
import io.cutcheck.query.RecordJson;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the checker is told beyond the logs and the query.
 *
 * @param derivation the steps that decided the verdict; null where there are none
 * @param gap null, unless the proof is known not to be whole
 */
public record Proof(Derivation derivation, Gap gap) implements Json {
  /** No hints at all. The checker then looks for a proof by itself. */
  public static final Proof UNAIDED = new Proof(null, null);

  public static Proof of(Derivation derivation) {
    return new Proof(derivation, null);
  }

  public Proof admitting(Gap gap) {
    return new Proof(derivation, gap);
  }

  /**
   * Reads what {@link #toBytes} wrote. Only the shape is checked, and not whether it fits a run.
   */
  public static Proof parse(byte[] json) throws IOException {
    try {
      return JsonReader.parse(json, Proof::read);
    } catch (IOException e) {
      throw new IOException("not a proof: " + e.getMessage(), e);
    }
  }

  private static Proof read(JsonReader json) throws IOException {
    Map<String, Object> keys = json.map(JsonReader::tree);
    if (!Set.of("derivation", "gap", "flows", "gates").containsAll(keys.keySet())) {
      throw json.error("expected derivation or gap");
    }
    Object steps = keys.get("derivation");
    return new Proof(
        steps != null
            ? RecordJson.read(Derivation.class, steps)
            : RecordJson.read(Version1.class, keys).derivation(),
        keys.containsKey("gap") ? RecordJson.read(Gap.class, keys.get("gap")) : null);
  }

  @Override
  public void write(JsonGenerator json) throws IOException {
    RecordJson.write(this, json);
  }

  /** Version 1.0 wrote flows over the whole run, without naming their sums, and one bottleneck. */
  public record Version1(List<Flow> flows, List<Gate> gates) {
    /** The events on either side of a bottleneck. */
    public record Gate(int[] after, int[] before) {}

    private Derivation derivation() {
      List<SumBound> bounds =
          flows.stream()
              .map(flow -> List.of(new SumBound.Window(0, 0, flow)))
              .map(windows -> new SumBound(List.of(), Long.MIN_VALUE, new int[0], windows))
              .toList();
      Derivation sums = new Derivation.SumBounds(bounds, Derivation.BOUNDS);
      if (gates.isEmpty()) {
        return flows.isEmpty() ? null : sums;
      }
      return new Derivation.Bottleneck(gates.getFirst().after, gates.getFirst().before, sums);
    }
  }
}
