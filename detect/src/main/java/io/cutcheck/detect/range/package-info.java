/** Bounds on integers: interval arithmetic, and the extremes of a stretch of values. */
package io.cutcheck.detect.range;
