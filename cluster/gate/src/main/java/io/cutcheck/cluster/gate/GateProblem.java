package io.cutcheck.cluster.gate;

/** A call that can't be answered as it is put, with the HTTP status that says why. */
public final class GateProblem extends RuntimeException {
  private final int status;

  public GateProblem(int status, String message) {
    super(message, null, false, false);
    this.status = status;
  }

  public static GateProblem notFound(String what) {
    return new GateProblem(404, "there is no " + what);
  }

  public int status() {
    return status;
  }
}
