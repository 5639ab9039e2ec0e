/**
 * The parsers of JSON logs: one for every legal spelling, and a fast one for shapes that repeat.
 */
package io.cutcheck.trace.json;
