/** What one thread has parsed of a run, in either form of log, and the merging of its columns. */
package io.cutcheck.trace.partial;
