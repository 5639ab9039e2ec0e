/** Summarises what a run contains, for someone who is about to write a query on it. */
package io.cutcheck.view.summary;
