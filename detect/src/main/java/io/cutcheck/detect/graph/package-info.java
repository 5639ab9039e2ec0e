/**
 * Decides the forms that have generators: {@code cycle} and {@code reaches}, {@code for ...:
 * definitely}, and {@code not linearizable}. The join lists their rows, and what is left without
 * them goes back to the planner. Start at {@link io.cutcheck.detect.graph.GraphSolver}, {@link
 * io.cutcheck.detect.graph.EachBindingSolver} or {@link io.cutcheck.detect.graph.RegisterSolver}.
 */
package io.cutcheck.detect.graph;
