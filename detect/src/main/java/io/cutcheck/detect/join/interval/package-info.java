/** Evaluates an expression over a set of cuts, to an interval that holds all its values. */
package io.cutcheck.detect.join.interval;
