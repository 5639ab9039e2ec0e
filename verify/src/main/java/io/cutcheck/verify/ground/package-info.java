/**
 * Grounding: turns a predicate into a term over one run, by writing out its quantifiers. Each step
 * keeps the value at every consistent cut.
 */
package io.cutcheck.verify.ground;
