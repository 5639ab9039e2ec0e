/**
 * A predicate as a term over one run: quantifiers expanded, constants folded, and everything about
 * one process worked out. Each term knows bounds on its value, and becomes a constant when they
 * meet, so restricting a term to a box of cuts is also how it is evaluated there.
 */
package io.cutcheck.verify.term;
