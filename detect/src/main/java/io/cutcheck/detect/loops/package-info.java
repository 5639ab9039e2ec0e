/**
 * Evaluates expressions by compiled nested loops: at the full cut, for {@code finally} and {@code
 * select}, and event by event, for derived variables.
 */
package io.cutcheck.detect.loops;
