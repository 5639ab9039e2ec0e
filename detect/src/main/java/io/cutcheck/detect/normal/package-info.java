/**
 * Brings the many spellings of a predicate to one form before any rule sees it, as a database's
 * optimiser does with a query. It looks at the text alone, and never at the run.
 */
package io.cutcheck.detect.normal;
