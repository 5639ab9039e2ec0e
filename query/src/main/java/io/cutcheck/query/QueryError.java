package io.cutcheck.query;

/** A query that can't be parsed, or that does not fit a run, with the place at fault. */
public final class QueryError extends RuntimeException {
  private final Span span;

  public QueryError(String message, Span span) {
    super(message, null, false, false);
    this.span = span;
  }

  public Span span() {
    return span;
  }
}
