package io.cutcheck.query;

import java.io.IOException;

/** What became of a run: it has a report, or it was rejected. */
public sealed interface RunResult extends Json permits Report, Rejection {
  String run();

  /** Reads what {@link #toBytes} wrote. Unknown keys are ignored. */
  static RunResult parse(byte[] json) throws IOException {
    return JsonReader.parse(json, RunResultReader::read);
  }
}
