package io.cutcheck.cluster.common;

import java.net.URI;
import java.util.Locale;

/** A node, present or not, by where it says that it runs. */
public interface Placed {
  /** Begins a {@link #machine} that the operator has named. */
  String STATED = "stated:";

  URI url();

  /** Empty if none was given. */
  String zone();

  /**
   * Its {@code --machine}, or else its kernel's boot id, which containers share. Empty if it has
   * neither.
   */
  String machine();

  /** What the host in its URL means to the node itself. It may be empty. */
  String address();

  default String hostName() {
    String authority = url().getAuthority().toLowerCase(Locale.ROOT);
    int colon = authority.lastIndexOf(':');
    String host = colon > authority.lastIndexOf(']') ? authority.substring(0, colon) : authority;
    return "localhost".equals(host) || "[::1]".equals(host) ? "127.0.0.1" : host;
  }
}
