/**
 * Confirms a witness: that its cut is consistent, and that the predicate is true there. This is all
 * that a {@code held} verdict of {@code possibly} trusts, so it follows the contract word for word
 * and uses nothing else of the checker but the run's events and values. Start at {@link
 * io.cutcheck.verify.witness.CutEvaluator}.
 *
 * <p>An expression is compiled into closures, and an aggregate into nested loops. The few shortcuts
 * that keep those loops from being quadratic are all in {@link
 * io.cutcheck.verify.witness.AggregateLoop} and {@link io.cutcheck.verify.witness.MemberSelector}.
 */
package io.cutcheck.verify.witness;
