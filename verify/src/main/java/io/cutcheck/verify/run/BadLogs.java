package io.cutcheck.verify.run;

/** The checker's own reader has found that the logs are not a run. */
public final class BadLogs extends Exception {
  BadLogs(String fault) {
    super(fault, null, false, false);
  }

  static void require(boolean rule, String place, String fault) throws BadLogs {
    if (!rule) {
      throw new BadLogs(place + ": " + fault);
    }
  }
}
