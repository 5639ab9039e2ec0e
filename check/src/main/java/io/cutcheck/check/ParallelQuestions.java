package io.cutcheck.check;

import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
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
    ExecutorService pool =
        Executors.newFixedThreadPool(
            width, Thread.ofPlatform().name("question-", 0).daemon().factory());
    try {
      List<Future<Verdict>> started = new ArrayList<>();
      questions.forEach(question -> started.add(pool.submit(() -> check.apply(question))));
      List<Verdict> verdicts = started.stream().map(ParallelQuestions::await).toList();
      // Only a question that fails with the heap to itself fails.
      return IntStream.range(0, questions.size())
          .mapToObj(
              i ->
                  verdicts.get(i).status() == Status.FAILED
                      ? check.apply(questions.get(i))
                      : verdicts.get(i))
          .toList();
    } finally {
      pool.shutdownNow();
    }
  }

  private static <T> T await(Future<T> result) {
    try {
      return result.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw (RuntimeException) e.getCause();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted");
    }
  }
}
