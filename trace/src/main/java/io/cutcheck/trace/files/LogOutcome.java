package io.cutcheck.trace.files;

import io.cutcheck.trace.Problem;

/**
 * How the reading of one log ended.
 *
 * @param file the name by which its user knows it
 * @param problem the log's first problem, or null; the rest means nothing if there is one
 */
public record LogOutcome(String file, Problem problem, int events, boolean hasEnd) {}
