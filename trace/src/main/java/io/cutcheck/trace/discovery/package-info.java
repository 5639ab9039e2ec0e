/** Finds the runs in a folder or a tar of many. */
package io.cutcheck.trace.discovery;
