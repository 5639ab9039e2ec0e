/**
 * The order of a run's events as the join rule uses it: logical clocks that answer most questions
 * at once, exact walks for the rest, and a box of cuts that is narrowed by both.
 */
package io.cutcheck.verify.clock;
