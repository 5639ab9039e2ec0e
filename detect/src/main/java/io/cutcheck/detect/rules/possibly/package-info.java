/**
 * Rules that decide whether a written-out formula is true at some cut. A whole formula is sorted
 * into disjuncts, and each disjunct is a set of intervals, a pair condition or a conjunction.
 */
package io.cutcheck.detect.rules.possibly;
