package io.cutcheck.cluster.gate.batch;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.check.Results;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.gate.SuiteSource;
import io.cutcheck.cluster.gate.batch.VerdictPage.RunVerdicts;
import io.cutcheck.query.Question;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Reads a batch's verdicts from the catalog alone. It keeps nothing between two pages. */
public final class VerdictPager {
  private static final int MOST_VERDICTS = 100_000;

  private final Catalog catalog;
  private final SuiteSource suites;
  private final BatchReader reader;

  public VerdictPager(Catalog catalog, SuiteSource suites, BatchReader reader) {
    this.catalog = catalog;
    this.suites = suites;
    this.reader = reader;
  }

  /** The suite is null for only names and tags, and {@code after} for the first page. */
  public VerdictPage page(String batch, String suite, String after, int limit)
      throws Unavailable, InterruptedException {
    BatchHead.Find.Found found = reader.find(batch, suite);
    String version = suite == null ? null : found.version().exact();
    List<Question> questions = suite == null ? List.of() : suites.suite(version).questions();
    int most = Math.max(1, Math.min(limit, MOST_VERDICTS / Math.max(1, questions.size())));
    long id = found.head().row().id();
    ReadMembers.Page page =
        catalog.readRecent(
            new ReadMembers(batch, id, version, ReadMembers.Detail.ALL, after, most, true, null));
    List<RunVerdicts> runs =
        page.runs().unpacked().stream().map(run -> verdicts(run, questions.size())).toList();
    return new VerdictPage(
        batch,
        id,
        version,
        questions.stream().map(VerdictPage.Heading::of).toList(),
        page.inDoubt(),
        suite == null ? found.head().shortfall() : found.shortfall(),
        runs,
        page.batch().counts().rejected(),
        reader.rejectionsFrom(page, Integer.MAX_VALUE).stream().map(RejectedUpload::of).toList(),
        page.last() ? null : runs.getLast().run());
  }

  private static RunVerdicts verdicts(ReadMembers.Run run, int questions) {
    Results results = run.results();
    if (results == null) {
      return new RunVerdicts(run.name(), run.tagsByKey(), run.expired(), null, Map.of(), List.of());
    }
    boolean warned = results.warned() || !run.warnings().isEmpty();
    return new RunVerdicts(
        run.name(),
        run.tagsByKey(),
        run.expired(),
        IntStream.range(0, questions)
            .mapToObj(at -> ResultLetters.status(results.statuses(), at).word())
            .toList(),
        results.peaks(),
        IntStream.range(0, questions)
            .filter(
                at ->
                    warned
                        || ResultLetters.warned(results.statuses(), at)
                        || results.partlyConfirmed().contains(at))
            .boxed()
            .toList());
  }
}
