/**
 * Reasoning about inequalities: which states and messages they rule out, and how large a sum can be
 * at any cut.
 */
package io.cutcheck.verify.sums;
