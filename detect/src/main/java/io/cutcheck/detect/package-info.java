/** Decides a query on a trace. Knows nothing of files, networks or the time of day. */
package io.cutcheck.detect;
