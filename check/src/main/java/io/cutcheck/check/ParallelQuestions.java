package io.cutcheck.check;

import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.ParallelTasks;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Answers a suite's questions on several threads. No verdict depends on another, so the list is the
 * same as on one thread.
 */
final class ParallelQuestions {
  /** What a large question may need beside the run itself. */
  private static final long BYTES_PER_QUESTION = 400L << 20;

  private ParallelQuestions() {}

  static List<Verdict> answer(
      List<Question> questions, int threads, Function<Question, Verdict> check) {
    long fitting = Runtime.getRuntime().maxMemory() / BYTES_PER_QUESTION / 2;
    int width = (int) Math.min(Math.min(threads, questions.size()), fitting);
    if (width <= 1) {
      return questions.stream().map(check).toList();
    }
    Verdict[] verdicts = new Verdict[questions.size()];
    List<Runnable> tasks =
        IntStream.range(0, verdicts.length)
            .<Runnable>mapToObj(at -> () -> verdicts[at] = check.apply(questions.get(at)))
            .toList();
    new ParallelTasks(width).run(tasks);
    // Only a question that fails with the heap to itself fails.
    IntStream.range(0, verdicts.length)
        .filter(at -> verdicts[at].status() == Status.FAILED)
        .forEach(at -> tasks.get(at).run());
    return List.of(verdicts);
  }
}
