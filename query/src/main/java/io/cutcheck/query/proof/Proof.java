package io.cutcheck.query.proof;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;

/**
 * What the checker is told beyond the logs and the query. Bounds, elimination, chains, sweeps and
 * searches need no hints.
 *
 * @param flows one for each sum that a flow bounded, in the order of the query's cases
 * @param gates for {@code definitely}; the two ends of the run need none
 * @param gap null, unless the proof is known not to be whole
 */
public record Proof(
    List<Flow> flows, List<Gate> gates, @JsonInclude(JsonInclude.Include.NON_NULL) Gap gap) {
  /** The proof of a verdict that the checker can confirm unaided. */
  public static final Proof UNAIDED = new Proof(List.of(), List.of(), null);

  public Proof {
    flows = List.copyOf(flows);
    gates = List.copyOf(gates);
  }

  public static Proof byFlows(List<Flow> flows) {
    return new Proof(flows, List.of(), null);
  }

  public static Proof byGate(Gate gate) {
    return new Proof(List.of(), List.of(gate), null);
  }

  public Proof admitting(Gap gap) {
    return new Proof(flows, gates, gap);
  }
}
