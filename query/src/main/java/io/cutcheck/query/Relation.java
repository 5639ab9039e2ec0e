package io.cutcheck.query;

/** The comparison operators. */
public enum Relation {
  EQUAL,
  NOT_EQUAL,
  LESS,
  AT_MOST,
  GREATER,
  AT_LEAST
}
