package io.cutcheck.cluster.common;

/** The HTTP headers that nodes and clients have agreed on. */
public final class ApiHeaders {
  /** Of a write: the position of the catalog that it was meant for. */
  public static final String SENT_AT = "Cutcheck-Sent-At";

  /** Of a 428: the position with which to repeat the write. */
  public static final String POSITION = "Cutcheck-Position";

  /** Of the answer to a write: its {@link Receipt}. Of any call: those to check, with commas. */
  public static final String RECEIPT = "Cutcheck-Receipt";

  /** Of an answer: the id of the cluster, as its receipts begin. */
  public static final String CLUSTER = "Cutcheck-Cluster";

  /** Of calls and answers: {@link #API_VERSION}. Releases before 4.0 send none. */
  public static final String API = "Cutcheck-Api";

  public static final int API_VERSION = 4;

  /** In an upload's {@code Prefer} (RFC 7240): it is to be answered before it is validated. */
  public static final String RESPOND_ASYNC = "respond-async";

  /** On the refusal of a node that is behind: the seconds that an upload would wait there. */
  public static final String UPLOAD_WAIT = "Cutcheck-Upload-Wait";

  private ApiHeaders() {}
}
