/**
 * The last method for {@code possibly} and for peaks: halves the run into windows of ticks, always
 * where the bound is highest, and gives the small ones to a MaxSAT solver.
 */
package io.cutcheck.detect.window;
