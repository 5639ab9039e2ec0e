/**
 * The bounded search, for what no fast method decides, and the count of a run's cuts. A search is a
 * sequence of units that depends only on the question, so neither its answer nor the point at which
 * its budget runs out depends on where or when the units run.
 */
package io.cutcheck.detect.search;
