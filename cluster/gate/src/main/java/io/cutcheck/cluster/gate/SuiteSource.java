package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.query.Suite;

/** Gives the questions of a stored version, by its exact name. */
@FunctionalInterface
public interface SuiteSource {
  Suite suite(String version) throws Unavailable;
}
