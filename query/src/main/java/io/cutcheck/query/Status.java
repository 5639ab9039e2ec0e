package io.cutcheck.query;

/** What a verdict says. All but {@link #RUNNING} are final. */
public enum Status {
  HELD,
  NEVER_HELD,
  AVOIDABLE,
  INCOMPLETE,
  INVALID,
  RUNNING
}
