/** A run as the checker sees it: from a trace, or from the raw logs by a reader of its own. */
package io.cutcheck.verify.run;
