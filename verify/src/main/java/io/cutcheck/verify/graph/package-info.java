/**
 * Checks claims about the forms that have generators. The join rule lists their rows, and what is
 * left without them goes to the other rules. Start at {@link io.cutcheck.verify.graph.GraphClaims},
 * {@link io.cutcheck.verify.graph.EachBindingCheck} or {@link
 * io.cutcheck.verify.graph.RegisterCheck}.
 */
package io.cutcheck.verify.graph;
