/**
 * Replays the step {@code solved_windows}. It tiles the cuts and sweeps the windows, most of which
 * bounds or cliques close. It encodes each of the others by itself. A solver that it does not trust
 * finds the cliques and the proofs, which are checked step by step.
 */
package io.cutcheck.verify.solved;
