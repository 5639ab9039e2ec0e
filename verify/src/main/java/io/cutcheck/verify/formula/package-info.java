/**
 * The join's normal form of a predicate: names are resolved, negations are pushed in, and the outer
 * quantifiers are pulled out into blocks. Each rewriting keeps the value at every cut. Start at
 * {@link io.cutcheck.verify.formula.JoinFormula}.
 */
package io.cutcheck.verify.formula;
