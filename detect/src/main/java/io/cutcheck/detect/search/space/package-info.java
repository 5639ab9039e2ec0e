/** The cuts of an order as a search sees them: only the events that matter, and boxes of cuts. */
package io.cutcheck.detect.search.space;
