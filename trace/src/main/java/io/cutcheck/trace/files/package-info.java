/** A run's files, in a folder or a tar: which of them are logs, and their bytes. */
package io.cutcheck.trace.files;
