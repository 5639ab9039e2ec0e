package io.cutcheck.query;

import java.io.IOException;

/** The result of checking one run: a report, or the rejection of its logs. */
public sealed interface RunResult extends Json permits Report, Rejection {
  String run();

  /** Reads what {@link #toBytes} wrote. Unknown keys are ignored. */
  static RunResult parse(byte[] json) throws IOException {
    return JsonReader.parse(json, RunResultReader::read);
  }
}
