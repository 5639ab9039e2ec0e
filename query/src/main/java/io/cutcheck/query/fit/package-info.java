/**
 * Checks a query against one run before anything is decided: its names, its types, the size of its
 * arithmetic, its bound on clock skew, and the signs of a typo that would otherwise pass for "never
 * held". {@link io.cutcheck.query.fit.Fitter} is the entry point.
 */
package io.cutcheck.query.fit;
