/**
 * The simulated payment cluster. Its background traffic keeps an invariant for every query of its
 * suite, at every consistent cut; short scripted scenes break or graze one each. So a verdict
 * follows from which scenes were played, and nothing is ever searched.
 */
package io.cutcheck.generate.payments;
