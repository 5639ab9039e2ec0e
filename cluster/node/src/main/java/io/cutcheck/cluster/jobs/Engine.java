package io.cutcheck.cluster.jobs;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.query.Question;
import io.cutcheck.query.Verdict;
import java.util.function.BiFunction;

/** The one place where the cluster asks for verdicts. */
public final class Engine {
  private final CheckOptions options;
  private volatile BiFunction<QuestionContext, CheckOptions, CheckOptions> tailor = (_, usual) -> usual;

  Engine(CheckOptions options) {
    this.options = options;
  }

  /**
   * Lets a question's search run elsewhere than on the job's own thread. That may change how soon
   * the verdict comes, and nothing in it. An interrupt of the job's thread must end the search.
   */
  public void tailorWith(BiFunction<QuestionContext, CheckOptions, CheckOptions> newTailor) {
    tailor = newTailor;
  }

  Verdict decide(Checker checker, QuestionContext assignment) {
    return checker.check(assignment.question(), tailor.apply(assignment, options));
  }

  Verdict prove(Checker checker, Question question) {
    return checker.check(question, options.withProofs(true));
  }
}
