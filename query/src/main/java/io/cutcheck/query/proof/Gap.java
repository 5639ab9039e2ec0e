package io.cutcheck.query.proof;

/**
 * A note in a proof that the checker could not finish it when it was made. An incomplete proof with
 * this note is confirmed in part; one without it is refused.
 *
 * @param claim a digest of the run and the query, so that the admission excuses no other claim
 * @param trusted what was left, in words
 */
public record Gap(String claim, String trusted) {}
