package io.cutcheck.detect.search;

import java.math.BigInteger;

/**
 * How far a search has come.
 *
 * @param cuts how many were visited; bounds may have covered far more
 * @param share of the boxes or levels, from 0 to 1. It knows nothing of how many cuts they hold
 */
public record Progress(long steps, BigInteger cuts, double share) {}
