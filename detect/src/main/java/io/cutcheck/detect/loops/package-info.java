/**
 * Evaluates expressions by compiled nested loops: at one cut, for {@code finally}, {@code select}
 * and what no faster method takes; and event by event, for derived variables.
 */
package io.cutcheck.detect.loops;
