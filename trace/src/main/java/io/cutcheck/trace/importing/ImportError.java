package io.cutcheck.trace.importing;

/** The input, or the pattern for it, can't be made into a run. The message says where and why. */
public final class ImportError extends Exception {
  ImportError(String message) {
    super(message);
  }

  ImportError(String file, int line, String message) {
    this(file + ":" + line + ": " + message);
  }
}
