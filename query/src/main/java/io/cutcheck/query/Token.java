package io.cutcheck.query;

/** One word of a query. The text of a string is its value; that of a number is its digits. */
record Token(Kind kind, String text, Span span) {
  enum Kind {
    NAME,
    KEYWORD,
    NUMBER,
    STRING,
    SYMBOL,
    END
  }

  /** Whether this is that name, keyword or symbol. */
  boolean is(String spelling) {
    return kind != Kind.STRING && text.equals(spelling);
  }

  QueryError error(String message) {
    return new QueryError(message, span);
  }
}
