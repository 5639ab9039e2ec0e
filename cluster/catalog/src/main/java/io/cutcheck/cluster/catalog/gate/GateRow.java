package io.cutcheck.cluster.catalog.gate;

/**
 * What a gate has answered for one batch and one version of a suite.
 *
 * @param options those of the gate, as a text that is only compared
 * @param contentHash of all in the batch that bears on the answer, as it was then
 * @param countedAt the block that had last changed the batch
 * @param runs how many it had
 * @param expectedRuns more than that if it was short
 * @param answer compressed JSON, which only the gate reads
 */
public record GateRow(
    String options,
    String contentHash,
    long countedAt,
    int runs,
    int expectedRuns,
    byte[] answer) {}
