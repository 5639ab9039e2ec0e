/** Stored files: where their copies are, who uses them, and which copies may be removed. */
package io.cutcheck.cluster.catalog.file;
