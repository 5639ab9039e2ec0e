/**
 * The last method for {@code possibly} and for peaks. A count is listed as cases, and swept with
 * one cover by cliques. What that leaves open, and any other function, is halved into windows of
 * ticks, always where the bound is highest, and the small ones go to a MaxSAT solver.
 */
package io.cutcheck.detect.window;
