/** Counts the work done for one question, and is the place where that work is paused or stopped. */
package io.cutcheck.query.meter;
