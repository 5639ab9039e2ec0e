/**
 * Terms: integer functions of the cuts of one run, with no quantifiers left. Each term knows bounds
 * on its value, and becomes a constant when they meet, so restricting a term to an interval of cuts
 * is also how it is evaluated there.
 */
package io.cutcheck.verify.term;
