package io.cutcheck.verify.column;

import io.cutcheck.query.Expr;

/**
 * Says what a {@link StepTable} holds.
 *
 * @param name that of the variable or the map; empty for a property of states
 * @param test null for the values themselves. Otherwise the table has its outcomes, and 0 must fail
 */
public record Column(Source source, String name, ValueTest test) {
  public enum Source {
    VARIABLE,
    /** The number of a map's keys. */
    SIZE,
    ENTRY,
    /** 1 where the map has the key. */
    PRESENCE,
    SEQ,
    TS,
    STAMPED,
    LABEL,
    /** A value of each state that the checker has worked out for one question. */
    DERIVED
  }

  public static Column of(Expr.Property property, ValueTest test) {
    return new Column(Source.valueOf(property.name()), "", test);
  }
}
