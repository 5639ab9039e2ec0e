/** Summarizes the verdicts of a batch: counts for each query, and failures grouped by cause. */
package io.cutcheck.view.digest;
