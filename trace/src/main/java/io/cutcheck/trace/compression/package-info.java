/** The ways in which a log or a tar may be compressed. */
package io.cutcheck.trace.compression;
