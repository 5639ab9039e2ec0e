package io.cutcheck.view.digest;

import io.cutcheck.query.Question;
import io.cutcheck.query.Report;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * What a batch's checking was spent on.
 *
 * @param millis the elapsed time of all final verdicts, without that of reading the runs
 * @param dearest the questions that took most of it
 * @param undecided the questions whose budget ran out in most runs
 */
public record QuestionCosts(long millis, List<Share> dearest, List<Share> undecided) {
  private static final int MOST_DEAREST = 5;
  private static final int MOST_UNDECIDED = 20;

  /** One question's time, and in how many runs its budget ran out. */
  public record Share(String question, long millis, int incomplete) {}

  /** The milliseconds of each verdict. */
  public static List<Long> of(Report report) {
    return report.verdicts().stream().map(it -> it.stats().getOrDefault("millis", 0L)).toList();
  }

  static QuestionCosts of(List<Question> questions, long[] millis, IntUnaryOperator incomplete) {
    List<Share> shares =
        IntStream.range(0, questions.size())
            .mapToObj(
                at -> new Share(questions.get(at).name(), millis[at], incomplete.applyAsInt(at)))
            .sorted(Comparator.comparingLong(Share::millis).reversed())
            .toList();
    return new QuestionCosts(
        LongStream.of(millis).sum(),
        shares.stream().filter(it -> it.millis > 0).limit(MOST_DEAREST).toList(),
        shares.stream()
            .filter(it -> it.incomplete > 0)
            .sorted(Comparator.comparingInt(Share::incomplete).reversed())
            .limit(MOST_UNDECIDED)
            .toList());
  }

  /** For a question that stays open in run after run. */
  String wayOut(Share share) {
    return share.incomplete < 2
        ? ""
        : String.format(
            Locale.ROOT,
            ", and took %,.2f s in all. Give it a `tolerance` if it is a peak, a `skew`, or a"
                + " smaller `budget`",
            share.millis / 1000.0);
  }

  String timeOf(Share share) {
    return String.format(
        Locale.ROOT,
        "%,.2f s, %.0f%% of all",
        share.millis / 1000.0,
        100.0 * share.millis / millis);
  }
}
