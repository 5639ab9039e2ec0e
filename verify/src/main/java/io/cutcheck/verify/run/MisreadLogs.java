package io.cutcheck.verify.run;

/** The logs say something other than the trace that was read from them. */
public final class MisreadLogs extends Exception {
  MisreadLogs(String fault) {
    super(fault);
  }
}
