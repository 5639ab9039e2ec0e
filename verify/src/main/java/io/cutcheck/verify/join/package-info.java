/**
 * The join rule: a predicate is treated as a database query, whose quantified names are bound one
 * after the other, through hash tables. Start at {@link io.cutcheck.verify.join.JoinChecker};
 * docs/proofs.md has the argument.
 */
package io.cutcheck.verify.join;
