/** Can two intervals hold at once? By a chain of causal paths, or by streaming clocks. */
package io.cutcheck.detect.pair;
