/**
 * Proofs by induction over the events: that a sum is conserved, or that a condition never becomes
 * true. {@link io.cutcheck.verify.induction.EventBoxes} has the idea; docs/proofs.md has the
 * argument.
 */
package io.cutcheck.verify.induction;
