package io.cutcheck.cluster.security;

/** What a bearer token permits. Each role includes those before it. */
public enum Role {
  READ,
  WRITE,
  PEER;

  public boolean includes(Role needed) {
    return compareTo(needed) >= 0;
  }
}
