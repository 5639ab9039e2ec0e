package io.cutcheck.cluster.jobs;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.Trace;
import io.cutcheck.view.Diagram;
import io.cutcheck.view.Window;
import java.io.IOException;
import java.time.Duration;

/** Diagrams and plans of stored runs. They wait for a core and memory as ad-hoc queries do. */
public final class OnDemandViews {
  private static final int MOST_DIAGRAMS = 8;

  private record Key(Blob trace, Verdict verdict) {}

  private final TraceLoader loader;
  private final Engine engine;

  /** Softly held, as traces are, so that they give way to checks. */
  private final Cache<Key, Diagram> diagrams =
      Caffeine.newBuilder()
          .softValues()
          .maximumSize(MOST_DIAGRAMS)
          .expireAfterAccess(Duration.ofMinutes(5))
          .executor(Runnable::run)
          .build();

  OnDemandViews(TraceLoader loader, Engine engine) {
    this.loader = loader;
    this.engine = engine;
  }

  /** See {@link Diagram#window}. */
  public Window window(RunEntry run, Question question, Verdict verdict, Window.Request request)
      throws IOException, InterruptedException {
    Key key = new Key(run.record().trace(), verdict.withoutStats());
    return loader.withTrace(
        run,
        trace -> {
          Diagram cached = diagrams.getIfPresent(key);
          Diagram diagram = cached == null ? draw(trace, question, verdict) : cached;
          diagrams.put(key, diagram);
          return loader.read(run, logs -> diagram.window(request, logs, TraceLoader.ADMITTED));
        });
  }

  /**
   * A schedule is large and is not stored, so it is found again. Merely opening a page must not
   * start a long search ahead of everything else, so past the usual budget the run is drawn plain.
   */
  private Diagram draw(Trace trace, Question question, Verdict verdict) {
    if (verdict.status() != Status.AVOIDABLE) {
      return new Diagram(trace, verdict);
    }
    long budget = Math.min(question.budget().orElse(Long.MAX_VALUE), CheckOptions.DEFAULT_BUDGET);
    return new Diagram(trace, engine.prove(new Checker(trace), question.withBudget(budget)));
  }

  /** See {@link Checker#explain}. */
  public Checker.Explanation plan(RunEntry run, Question question)
      throws IOException, InterruptedException {
    return loader.withTrace(run, trace -> new Checker(trace).explain(question));
  }
}
