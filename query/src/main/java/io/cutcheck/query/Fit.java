package io.cutcheck.query;

import java.util.List;
import java.util.Optional;

/**
 * How a query fits a run: an error that makes it invalid there, or warnings. Without an error it is
 * well typed, names only what exists or is declared unset, and the magnitudes of each of its
 * arithmetic terms add up to at most 2^63-1, so sums may be regrouped freely.
 */
public record Fit(Optional<QueryError> error, List<String> warnings) {}
