/** Gives a run its logs in the other form, and compares runs across forms. */
package io.cutcheck.trace.transcode;
