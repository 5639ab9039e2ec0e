package io.cutcheck.cluster.keeper;

/**
 * @param changed false if the cluster was serving
 * @param message what was done, for the operator
 */
public record RebuildResult(boolean changed, long position, String message) {}
