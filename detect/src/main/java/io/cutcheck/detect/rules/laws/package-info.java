/**
 * The rules that work by induction over events: for conservation laws, and for small invariants.
 */
package io.cutcheck.detect.rules.laws;
