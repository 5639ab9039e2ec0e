package io.cutcheck.query.proof;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import io.cutcheck.query.Json;
import java.io.IOException;
import java.util.List;

/**
 * What the checker is told beyond the logs and the query. Bounds, elimination, chains, sweeps and
 * searches need no hints.
 *
 * @param flows one for each sum that a flow bounded, in the order of the query's cases
 * @param gates for {@code definitely}; the two ends of the run need none
 * @param derivation the steps that decided it; null where the engine left none
 * @param gap null, unless the proof is known not to be whole
 */
public record Proof(List<Flow> flows, List<Gate> gates, Derivation derivation, Gap gap)
    implements Json {
  /** The proof of a verdict that the checker can confirm unaided. */
  public static final Proof UNAIDED = new Proof(List.of(), List.of(), null);

  public Proof {
    flows = List.copyOf(flows);
    gates = List.copyOf(gates);
  }

  public Proof(List<Flow> flows, List<Gate> gates, Gap gap) {
    this(flows, gates, null, gap);
  }

  public static Proof of(Derivation derivation) {
    return new Proof(List.of(), List.of(), derivation, null);
  }

  public static Proof byFlows(List<Flow> flows) {
    return new Proof(flows, List.of(), null);
  }

  public static Proof byGate(Gate gate) {
    return new Proof(List.of(), List.of(gate), null);
  }

  public Proof admitting(Gap gap) {
    return new Proof(flows, gates, derivation, gap);
  }

  /** Reads the object at whose first token the parser stands. */
  public static Proof read(JsonParser json) throws IOException {
    return ProofJson.read(json);
  }

  @Override
  public void write(JsonGenerator json) throws IOException {
    ProofJson.write(this, json);
  }
}
