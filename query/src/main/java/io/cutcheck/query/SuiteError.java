package io.cutcheck.query;

/** A suite that can't be parsed. The message names the table, and points into a faulty query. */
public final class SuiteError extends Exception {
  SuiteError(String message) {
    super(message, null, false, false);
  }
}
