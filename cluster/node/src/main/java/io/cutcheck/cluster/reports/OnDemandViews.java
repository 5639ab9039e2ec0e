package io.cutcheck.cluster.reports;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.check.diagnosis.Diagnoser;
import io.cutcheck.check.diagnosis.Diagnosis;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.jobs.TraceLoader;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.Trace;
import io.cutcheck.view.diagram.DiagramWindow;
import io.cutcheck.view.diagram.SpaceTimeDiagram;
import java.io.IOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Diagrams and plans of stored runs. */
public final class OnDemandViews {
  private static final int MOST_DIAGRAMS = 8;

  private record Key(Blob trace, Verdict verdict) {}

  private final OnDemandWork work;

  /** Softly held, as traces are, so that they give way to checks. */
  private final Cache<Key, SpaceTimeDiagram> diagrams =
      Caffeine.newBuilder()
          .softValues()
          .maximumSize(MOST_DIAGRAMS)
          .expireAfterAccess(Duration.ofMinutes(5))
          .executor(Runnable::run)
          .build();

  public OnDemandViews(OnDemandWork work) {
    this.work = work;
  }

  /** See {@link SpaceTimeDiagram#window}. */
  public DiagramWindow window(
      RunEntry run,
      Question question,
      Verdict verdict,
      DiagramWindow.Request request,
      BooleanSupplier clientGone)
      throws IOException, InterruptedException {
    Key key = new Key(run.record().trace(), verdict.withoutStats());
    return work.call(
        run,
        clientGone,
        trace -> {
          SpaceTimeDiagram cached = diagrams.getIfPresent(key);
          SpaceTimeDiagram diagram = cached == null ? draw(trace, question, verdict) : cached;
          diagrams.put(key, diagram);
          return work.loader()
              .read(run, logs -> diagram.window(request, logs, TraceLoader.ADMITTED));
        });
  }

  /**
   * A schedule is large and is not stored, so it is found again. Merely opening a page must not
   * start a long search ahead of everything else, so past the usual budget the run is drawn plain.
   */
  private SpaceTimeDiagram draw(Trace trace, Question question, Verdict verdict) {
    if (verdict.status() != Status.AVOIDABLE) {
      return new SpaceTimeDiagram(trace, verdict);
    }
    long budget = Math.min(question.budget().orElse(Long.MAX_VALUE), CheckOptions.DEFAULT_BUDGET);
    return new SpaceTimeDiagram(
        trace,
        new Checker(trace).check(question.withBudget(budget), work.options().withProofs(true)));
  }

  /** See {@link Diagnoser#diagnose}. */
  public Diagnosis diagnosis(
      RunEntry run,
      Question question,
      Status status,
      boolean withMargin,
      BooleanSupplier clientGone)
      throws IOException, InterruptedException {
    return work.call(
        run,
        clientGone,
        trace ->
            new Diagnoser(trace, new Checker(trace), work.options())
                .diagnose(question, status, withMargin));
  }

  /** See {@link Checker#explain}. */
  public Checker.Explanation plan(RunEntry run, Question question, BooleanSupplier clientGone)
      throws IOException, InterruptedException {
    return work.call(
        run, clientGone, trace -> new Checker(trace).explain(question, work.options().safePoint()));
  }
}
