/**
 * The query language with its parser, suites of questions, and the records that carry verdicts.
 * {@link io.cutcheck.query.Queries} and {@link io.cutcheck.query.Suite} are the entry points.
 */
package io.cutcheck.query;
