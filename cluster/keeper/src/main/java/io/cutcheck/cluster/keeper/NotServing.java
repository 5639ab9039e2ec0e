package io.cutcheck.cluster.keeper;

import java.io.IOException;
import java.util.Objects;

/** An answer that says why a keeper can't do this. Its message is for the operator. */
final class NotServing extends IOException {
  private final boolean lasting;

  NotServing(String why, boolean lasting) {
    super(why);
    this.lasting = lasting;
  }

  static NotServing forNow(String why) {
    return new NotServing(why, false);
  }

  static NotServing of(Exception cause) {
    return cause instanceof NotServing refusal
        ? refusal
        : forNow(Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
  }

  static NotServing stopped(String why) {
    return new NotServing(
        "the cluster has stopped, because its catalog has gone back: %s. Start all nodes that are left, and run `cutcheck cluster rebuild`"
            .formatted(why),
        true);
  }

  static NotServing tooOld(int clusterLevel, int ownLevel) {
    return new NotServing(
        "the catalog has format level %d, and this version reads only up to %d. Run the newer version here"
            .formatted(clusterLevel, ownLevel),
        true);
  }

  /** Whether only an operator can change it, so that waiting is of no use. */
  boolean isLasting() {
    return lasting;
  }
}
