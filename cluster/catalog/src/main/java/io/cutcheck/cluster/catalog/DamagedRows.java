package io.cutcheck.cluster.catalog;

/** The store of the rows has failed. No request is to blame, and none gets an answer from it. */
public final class DamagedRows extends RuntimeException {
  public DamagedRows(String message, Throwable cause) {
    super(message, cause);
  }
}
