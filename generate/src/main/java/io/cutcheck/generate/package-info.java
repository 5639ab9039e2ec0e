/** Seeded runs of simulated systems, whose verdicts are known from how they were built. */
package io.cutcheck.generate;
