/**
 * Induction over events, which confirms conservation laws. Start at {@link
 * io.cutcheck.verify.induction.Induction}.
 */
package io.cutcheck.verify.induction;
