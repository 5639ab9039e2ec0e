package io.cutcheck.previous.reports;

import io.cutcheck.query.Suite;

/** One version of a suite, with its name in the catalog and its name for clients. */
public record NamedSuite(String storedName, String displayName, Suite suite) {}
