/**
 * A predicate bound to one run: no names, no aggregates and no negations are left, and all that is
 * constant in the run is folded away. Every method works on this form.
 */
package io.cutcheck.detect.formula;
