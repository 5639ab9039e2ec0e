/**
 * Turns a query into a formula about one run, with no names left in it. Aggregates are written out
 * over their members, constants are folded, and all that depends on a single process becomes one
 * step function. This works for every form of the language, but its cost grows with the product of
 * nested domains. {@link io.cutcheck.detect.bind.Binder} is the entry point.
 */
package io.cutcheck.detect.bind;
