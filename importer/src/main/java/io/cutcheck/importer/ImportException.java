package io.cutcheck.importer;

/** The input, or the pattern for it, can't be made into a run. The message says where and why. */
public final class ImportException extends Exception {
  public ImportException(String message) {
    super(message);
  }

  ImportException(String file, int line, String message) {
    this(file + ":" + line + ": " + message);
  }
}
