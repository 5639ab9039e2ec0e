/** Prints verdicts: for a terminal, as JSON lines, as JUnit XML or as a page. */
package io.cutcheck.cli.output;
