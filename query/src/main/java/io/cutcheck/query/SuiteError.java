package io.cutcheck.query;

/** A suite that can't be parsed. The message names the table, and points into a faulty query. */
public final class SuiteError extends Exception {
  SuiteError(String message) {
    super(message, null, false, false);
  }

  /** The error of a query or a definition, with its place in that text underlined. */
  static SuiteError at(String what, QueryError error, String text) {
    return new SuiteError(what + ": " + error.getMessage() + "\n" + error.span().underline(text));
  }
}
