/**
 * The heaviest cut of an order whose events have weights: maximum-weight closure, by minimum cut.
 * {@link io.cutcheck.detect.closure.MaximumClosure} is the way in.
 */
package io.cutcheck.detect.closure;
