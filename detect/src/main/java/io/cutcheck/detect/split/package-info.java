/**
 * Branch and bound over boxes of cuts, for formulas of any shape. Both the formula and the work on
 * the order shrink with the box, so a case about one key costs its own changes and no pass over the
 * run.
 */
package io.cutcheck.detect.split;
