/**
 * Replays the step {@code solved_windows}. It tiles the cuts and encodes each window by itself. A
 * solver that it does not trust then writes a proof for the window, which is checked step by step.
 */
package io.cutcheck.verify.solved;
