package io.cutcheck.query.proof;

/**
 * A proof's own admission that it is not whole, written when the checker could not finish it. It
 * tells an honest shortfall, which is confirmed in part, from a wrong proof.
 *
 * @param claim a digest of the run and the query, so that the admission excuses no other claim
 * @param trusted what was left, in words
 */
public record Gap(String claim, String trusted) {}
