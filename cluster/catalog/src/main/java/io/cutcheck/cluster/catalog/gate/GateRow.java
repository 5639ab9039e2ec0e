package io.cutcheck.cluster.catalog.gate;

/**
 * That a batch was gated, and with which {@code --since}. It decides only what readers are shown: a
 * gate goes by its own options.
 *
 * @param since what that other batch had at the time; null for a gate without the option
 */
public record GateRow(Night since) {}
