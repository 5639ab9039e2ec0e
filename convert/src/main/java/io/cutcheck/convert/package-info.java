/**
 * Joins the reader's parsers of JSON to the logging library's encoder of column logs. {@link
 * io.cutcheck.convert.Conversions} is the way in.
 */
package io.cutcheck.convert;
