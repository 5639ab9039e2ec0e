/** Checks of a run against a suite or an ad-hoc query: their rows, with what they have found. */
package io.cutcheck.cluster.catalog.check;
