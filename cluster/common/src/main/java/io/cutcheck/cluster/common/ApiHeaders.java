package io.cutcheck.cluster.common;

/** The HTTP headers that nodes and clients have agreed on. */
public final class ApiHeaders {
  /** Of a write: the position of the catalog that it was meant for. */
  public static final String SENT_AT = "Cutcheck-Sent-At";

  /** Of a 428: the position with which to repeat the write. */
  public static final String POSITION = "Cutcheck-Position";

  private ApiHeaders() {}
}
