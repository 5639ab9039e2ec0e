/**
 * Tools for the other modules' tests: seeded random runs and queries, the brute force that says
 * what their verdicts must be, and real processes that a test can kill.
 */
package io.cutcheck.testkit;
