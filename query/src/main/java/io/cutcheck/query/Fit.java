package io.cutcheck.query;

import java.util.List;
import java.util.Optional;

/**
 * How a query fits a run: an error that makes it invalid there, or warnings. Without an error it is
 * well typed, its skew does not contradict the run, and the magnitudes of each of its arithmetic
 * terms add up to at most 2^63-1, so sums may be regrouped freely.
 *
 * @param query the query to decide. Each read of a name that is declared unset and that the run
 *     lacks has become a literal, so the run alone gives every type. Only a domain may still name a
 *     map that the run lacks, and then has no members.
 */
public record Fit(Query query, Optional<QueryError> error, List<String> warnings) {}
