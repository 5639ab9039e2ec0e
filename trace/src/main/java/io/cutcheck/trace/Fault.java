package io.cutcheck.trace;

import java.io.IOException;

/**
 * What a throwable comes down to, however libraries and threads have wrapped it. A fault of the
 * machine must never be taken for a bug, or for a statement about the input.
 *
 * @param cause the one in the chain that shows it
 */
public record Fault(Kind kind, Throwable cause) {
  /** Causes can form a ring. */
  private static final int LONGEST_CHAIN = 32;

  /** The earlier wins, wherever it is in the chain. */
  public enum Kind {
    MEMORY,
    INPUT,
    /** Or the network. */
    DISK,
    BUG
  }

  public static Fault of(Throwable thrown) {
    Fault fault = new Fault(Kind.BUG, thrown);
    Throwable link = thrown;
    for (int depth = 0; link != null && depth < LONGEST_CHAIN; depth++, link = link.getCause()) {
      if (kindOf(link).compareTo(fault.kind) < 0) {
        fault = new Fault(kindOf(link), link);
      }
    }
    return fault;
  }

  public boolean isOfMemory() {
    return kind == Kind.MEMORY;
  }

  private static Kind kindOf(Throwable link) {
    if (link instanceof OutOfMemoryError || isRememberedLackOfMemory(link)) {
      return Kind.MEMORY;
    } else if (link instanceof RejectedRun) {
      return Kind.INPUT;
    }
    return link instanceof IOException ? Kind.DISK : Kind.BUG;
  }

  /** Of a class that failed to initialise, the JVM keeps only a text for its later users. */
  private static boolean isRememberedLackOfMemory(Throwable link) {
    return link instanceof ExceptionInInitializerError
        && String.valueOf(link.getMessage()).contains("OutOfMemoryError");
  }
}
