package io.cutcheck.detect.search;

/**
 * How far a search has come.
 *
 * @param share about how much of the space is covered, from 0 to 1
 */
public record Progress(long steps, long budget, double share) {}
