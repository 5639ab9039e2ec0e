package io.cutcheck.cli;

/** The user asked for something that makes no sense. The message is all that they are shown. */
public final class UsageError extends RuntimeException {
  public UsageError(String message) {
    super(message, null, false, false);
  }
}
