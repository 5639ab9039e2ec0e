package io.cutcheck.cluster.search;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.jobs.CheckpointShelf;
import io.cutcheck.cluster.jobs.QuestionContext;
import io.cutcheck.cluster.scheduling.Scheduler;

/** Coordinates the searches of one machine's jobs. */
public record SearchStarter(
    SearchSettings settings,
    CheckOptions options,
    CheckpointShelf checkpoints,
    Scheduler scheduler,
    SearchHelpers.Source helpers,
    BackgroundTasks tasks) {
  /** The options under which a question's search is checkpointed, and spread over idle machines. */
  public CheckOptions optionsFor(QuestionContext question) {
    return options.withWorkers(
        task ->
            new SearchCoordinator(
                task, question, settings, scheduler, checkpoints, helpers, tasks));
  }
}
