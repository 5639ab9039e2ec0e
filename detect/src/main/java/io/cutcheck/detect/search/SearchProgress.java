package io.cutcheck.detect.search;

import java.math.BigInteger;

/**
 * How far a search has come.
 *
 * @param cuts how many were visited; bounds may have covered far more
 * @param share a guess at how much of the work is done, from 0 to 1
 */
public record SearchProgress(long steps, BigInteger cuts, double share) {}
