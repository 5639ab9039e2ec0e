/**
 * Maximises a weighted sum of literals under clauses and linear constraints, and writes a proof of
 * its bound. It knows nothing of runs. The checker calls it too, but believes only its own replay
 * of the proof.
 */
package io.cutcheck.maxsat;
