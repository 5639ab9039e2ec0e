/** The decoder of column logs, which docs/column-logs.md specifies. */
package io.cutcheck.trace.columns;
