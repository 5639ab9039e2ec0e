/**
 * Rules that decide whether every schedule passes a cut at which a written-out formula is true.
 * That is NP-hard in general, so most of them guess, and then prove their guess.
 */
package io.cutcheck.detect.rules.definitely;
