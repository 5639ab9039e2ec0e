package io.cutcheck.cli;

import io.cutcheck.trace.Fault;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.ZstdLibrary;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Says in words what a command threw, and which exit code that is. */
public final class FailureReporter {
  private FailureReporter() {}

  public static int report(Throwable failure, PrintWriter err) {
    return describe("cutcheck", failure, err).number();
  }

  /** {@code subject} starts the message: the program's name, or the run that it failed on. */
  public static ExitCode describe(String subject, Throwable failure, PrintWriter err) {
    Fault fault = Fault.of(failure);
    if (fault.isOfMemory()) {
      err.printf(
          "%s: out of memory in a heap of %d MiB, so there is no verdict;"
              + " give it more, as in CUTCHECK_JAVA_OPTS=-Xmx4g%n",
          subject, Runtime.getRuntime().maxMemory() >> 20);
      return ExitCode.FAILED;
    }
    switch (failure instanceof UsageError ? failure : fault.cause()) {
      case ExecutionException _, CompletionException _ when failure.getCause() != null -> {
        return describe(subject, failure.getCause(), err);
      }
      case UsageError usage -> {
        err.println(usage.getMessage());
        return ExitCode.INVALID;
      }
      case RejectedRun rejected -> {
        rejected
            .problems()
            .forEach(problem -> err.println(TextFormat.printable(problem.toString())));
        return ExitCode.INVALID;
      }
      case NoSuchFileException missing -> {
        err.println(subject + ": no such file or folder: " + missing.getFile());
        return ExitCode.INVALID;
      }
      case AccessDeniedException denied ->
          err.println(subject + ": permission denied: " + denied.getFile());
      case IOException io ->
          err.println(subject + ": " + (io.getMessage() == null ? io : io.getMessage()));
      case LinkageError error when ZstdLibrary.isCauseOf(error) ->
          err.println(subject + ": " + ZstdLibrary.advice(error));
      default -> {
        err.println(subject + ": INTERNAL ERROR. This is a bug in cutcheck; please report it.");
        failure.printStackTrace(err);
      }
    }
    return ExitCode.FAILED;
  }
}
