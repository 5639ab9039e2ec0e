/**
 * The simulated payment cluster. Its background traffic keeps an invariant for every query of its
 * suite, at every consistent cut; short scripted scenarios each break one, or nearly do. So a
 * verdict follows from which scenarios were played, and nothing is ever searched.
 */
package io.cutcheck.generate.payments;
