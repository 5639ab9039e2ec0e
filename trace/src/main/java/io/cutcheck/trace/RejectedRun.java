package io.cutcheck.trace;

import java.util.List;

/** The logs break a rule of the contract. Never thrown for a fault of the machine that reads. */
public final class RejectedRun extends Exception {
  private final List<Problem> problems;

  public RejectedRun(List<Problem> problems) {
    super(problems.getFirst().toString());
    this.problems = List.copyOf(problems.subList(0, Math.min(problems.size(), Problem.MOST)));
  }

  public RejectedRun(Problem.Code code, String message, String file) {
    this(List.of(new Problem(code, message, file, 0)));
  }

  /** At least one problem, and always the same ones for the same run. */
  public List<Problem> problems() {
    return problems;
  }

  public static void throwIfAny(List<Problem> problems) throws RejectedRun {
    if (!problems.isEmpty()) {
      throw new RejectedRun(problems);
    }
  }
}
