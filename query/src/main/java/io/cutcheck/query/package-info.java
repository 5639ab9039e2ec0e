/** The query language, suites, and the records that carry verdicts and their evidence. */
package io.cutcheck.query;
