package io.cutcheck.detect.join.scan;

/** Ends a join before it has covered all its cases. Nothing follows from it about the rest. */
final class JoinAbandoned extends RuntimeException {
  JoinAbandoned() {
    super(null, null, false, false);
  }
}
