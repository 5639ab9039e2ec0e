/**
 * Induction over the events of a run, which decides conservation laws. Start at {@link
 * io.cutcheck.detect.induction.EventInduction}.
 */
package io.cutcheck.detect.induction;
