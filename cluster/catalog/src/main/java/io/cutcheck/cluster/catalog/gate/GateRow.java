package io.cutcheck.cluster.catalog.gate;

import java.util.List;

/**
 * What a gate has answered for one batch and one version of a suite.
 *
 * @param options those of the gate, as a text that is only compared
 * @param contentHash of all in the batch that bears on the answer, as it was then
 * @param countedAt the block that had last changed the batch
 * @param runs how many it had
 * @param expectedRuns more than that if it was short
 * @param exit its exit code; null if 4.0 has stored it
 * @param answer compressed JSON, which only the gate reads
 */
public record GateRow(
    String options,
    String contentHash,
    long countedAt,
    int runs,
    int expectedRuns,
    Integer exit,
    byte[] answer) {
  private static final List<Integer> MILDEST_FIRST = List.of(0, 3, 2, 1, 4);

  /** Also if that is not known. */
  boolean isGraverThan(GateRow other) {
    return exit == null
        || other.exit == null
        || MILDEST_FIRST.indexOf(exit) > MILDEST_FIRST.indexOf(other.exit);
  }
}
