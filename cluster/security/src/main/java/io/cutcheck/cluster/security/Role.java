package io.cutcheck.cluster.security;

/** What a bearer token permits. From {@link #READ} on, each includes those before it. */
public enum Role {
  /** Takes jobs and publishes their results. It includes no other role, and none includes it. */
  WORKER,
  READ,
  WRITE,
  /** Also what acts on the whole cluster: rebuilding the catalog, and draining nodes. */
  ADMIN,
  PEER;

  public boolean includes(Role needed) {
    return needed == WORKER ? this == WORKER : compareTo(needed) >= 0;
  }
}
