package io.cutcheck.cluster.reports;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.cutcheck.check.CheckOptions;
import io.cutcheck.check.Checker;
import io.cutcheck.check.diagnosis.Diagnoser;
import io.cutcheck.check.diagnosis.Diagnosis;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.jobs.TraceLoader;
import io.cutcheck.query.Question;
import io.cutcheck.query.Status;
import io.cutcheck.query.Verdict;
import io.cutcheck.trace.Trace;
import io.cutcheck.view.RunVocabulary;
import io.cutcheck.view.diagram.DiagramRequest;
import io.cutcheck.view.diagram.DiagramWindow;
import io.cutcheck.view.diagram.SpaceTimeDiagram;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Diagrams, diagnoses, vocabularies and plans of stored runs. */
public final class OnDemandViews {
  private static final int MOST_DIAGRAMS = 8;

  private static final int MOST_DIAGNOSES = 64;

  private record Key(Blob trace, Verdict verdict, boolean aroundNearMiss) {}

  private record DiagnosisKey(Blob trace, Verdict verdict, boolean withMargin) {}

  private final OnDemandWork work;

  /** Softly held, as traces are, so that they give way to checks. */
  private final Cache<Key, SpaceTimeDiagram> diagrams =
      Caffeine.newBuilder()
          .softValues()
          .maximumSize(MOST_DIAGRAMS)
          .expireAfterAccess(Duration.ofMinutes(5))
          .executor(Runnable::run)
          .build();

  /** The page asks for a diagnosis and then for the diagram around its nearest miss. */
  private final Cache<DiagnosisKey, Diagnosis> diagnoses =
      Caffeine.newBuilder()
          .softValues()
          .maximumSize(MOST_DIAGNOSES)
          .expireAfterWrite(Duration.ofMinutes(5))
          .executor(Runnable::run)
          .build();

  public OnDemandViews(OnDemandWork work) {
    this.work = work;
  }

  /** See {@link SpaceTimeDiagram#window}. */
  public DiagramWindow window(
      RunRow run,
      Question question,
      Verdict verdict,
      boolean aroundNearMiss,
      DiagramRequest request,
      BooleanSupplier clientGone)
      throws IOException, InterruptedException {
    Key key = new Key(run.facts().tar(), verdict.withoutStats(), aroundNearMiss);
    Optional<Diagnosis.NearMiss> miss =
        aroundNearMiss
            ? diagnosis(run, question, verdict, false, clientGone).nearest()
            : Optional.empty();
    return work.call(
        run,
        clientGone,
        trace -> {
          SpaceTimeDiagram cached = diagrams.getIfPresent(key);
          SpaceTimeDiagram diagram =
              cached != null
                  ? cached
                  : miss.map(found -> SpaceTimeDiagram.ofNearMiss(trace, question.query(), found))
                      .orElseGet(() -> draw(trace, question, verdict));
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
      return SpaceTimeDiagram.of(trace, question, verdict);
    }
    long budget = Math.min(question.budget().orElse(Long.MAX_VALUE), CheckOptions.DEFAULT_BUDGET);
    return SpaceTimeDiagram.of(
        trace,
        question,
        new Checker(trace)
            .check(
                question.asDecidedEarlier().withBudget(budget), work.options().withProofs(true)));
  }

  /** See {@link Diagnoser#diagnose}. */
  public Diagnosis diagnosis(
      RunRow run,
      Question question,
      Verdict verdict,
      boolean withMargin,
      BooleanSupplier clientGone)
      throws IOException, InterruptedException {
    var key = new DiagnosisKey(run.facts().tar(), verdict.withoutStats(), withMargin);
    Diagnosis diagnosis = diagnoses.getIfPresent(key);
    if (diagnosis == null) {
      diagnosis =
          work.call(
              run,
              List.of(question),
              clientGone,
              trace ->
                  new Diagnoser(trace, work.checker(run, trace), work.options())
                      .diagnose(question.asDecidedEarlier(), verdict, withMargin));
      diagnoses.put(key, diagnosis);
    }
    return diagnosis;
  }

  /** See {@link RunVocabulary}. */
  public RunVocabulary vocabulary(RunRow run, BooleanSupplier clientGone)
      throws IOException, InterruptedException {
    return work.call(run, clientGone, RunVocabulary::of);
  }

  /** See {@link Checker#select}. */
  public SelectedRows select(RunRow run, Question selection, BooleanSupplier clientGone)
      throws IOException, InterruptedException {
    return work.call(
        run,
        List.of(selection),
        clientGone,
        trace -> SelectedRows.of(trace, selection, work.options()));
  }

  /** See {@link Checker#explain}. */
  public Checker.Explanation plan(RunRow run, Question question, BooleanSupplier clientGone)
      throws IOException, InterruptedException {
    return work.call(
        run,
        List.of(question),
        clientGone,
        trace -> new Checker(trace).explain(question, work.options().safePoint()));
  }
}
