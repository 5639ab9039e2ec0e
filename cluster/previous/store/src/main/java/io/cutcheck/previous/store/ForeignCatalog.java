package io.cutcheck.previous.store;

import java.io.IOException;

/** The stored files belong to another catalog than the one that this node has joined. */
public final class ForeignCatalog extends IOException {
  /** The message says which files, and what the operator should do. */
  public ForeignCatalog(String message) {
    super(message);
  }
}
