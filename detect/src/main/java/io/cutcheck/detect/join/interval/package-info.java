/**
 * Evaluates an expression for a batch of cases at once, to an interval for each that holds all its
 * values over the cuts of that case.
 */
package io.cutcheck.detect.join.interval;
