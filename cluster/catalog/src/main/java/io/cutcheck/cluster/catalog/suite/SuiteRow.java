package io.cutcheck.cluster.catalog.suite;

/**
 * A version of a suite, but for its text.
 *
 * @param version its exact name
 * @param id later versions have larger ones
 */
public record SuiteRow(String version, long id, int questions) {}
