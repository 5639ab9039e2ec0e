/**
 * The planner: it applies a table of rules to a goal until one decides it. The rules themselves are
 * in {@code io.cutcheck.detect.rules}.
 */
package io.cutcheck.detect.plan;
