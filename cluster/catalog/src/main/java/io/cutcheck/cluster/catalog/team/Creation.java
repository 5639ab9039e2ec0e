package io.cutcheck.cluster.catalog.team;

/** What has become of a call that makes a token or a hook. */
public enum Creation {
  CREATED,
  /** It was there already. */
  SAME,
  /** Another has its name, or its secret. */
  TAKEN,
  /** There are as many as there may be. */
  FULL
}
