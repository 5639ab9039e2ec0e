/** What the checker reads of a run, and the audit of that against the raw logs. */
package io.cutcheck.verify.run;
