/** The stages from a run's files to its trace. */
package io.cutcheck.trace.reader;
