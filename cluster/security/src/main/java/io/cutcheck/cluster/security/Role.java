package io.cutcheck.cluster.security;

/** What a bearer token permits. Each role includes those before it. */
public enum Role {
  READ,
  WRITE,
  /** Also what acts on the whole cluster: rebuilding the catalog, and draining nodes. */
  ADMIN,
  PEER;

  public boolean includes(Role needed) {
    return compareTo(needed) >= 0;
  }
}
