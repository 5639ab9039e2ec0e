/**
 * Writes column logs, whose bytes docs/column-logs.md specifies. This is cutcheck's one encoder for
 * them in Java. It checks none of the log format's rules. A program that logs its own events wants
 * {@link io.cutcheck.log.ProcessLog} instead.
 */
package io.cutcheck.log.columns;
