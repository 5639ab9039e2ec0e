/** Seeded payment-cluster runs whose verdicts are known from how they were built. */
package io.cutcheck.generate;
