/**
 * The join rule: a predicate is run as a database query, a batch of cases at a time, binding its
 * names in the order that the proof's plan gives. Each operator passes on cases that cover all of
 * its input's cuts and bindings that meet the conjuncts, so any order is sound, and no case left is
 * a refutation. Start at {@link io.cutcheck.verify.join.JoinChecker}; docs/proofs.md has the
 * argument.
 */
package io.cutcheck.verify.join;
