package io.cutcheck.cluster.search;

import io.cutcheck.check.CheckOptions;
import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.jobs.CheckpointShelf;
import io.cutcheck.cluster.jobs.QuestionContext;
import io.cutcheck.cluster.jobs.TraceLoader;
import io.cutcheck.cluster.queue.Grant;
import io.cutcheck.cluster.queue.SearchNeeds;
import io.cutcheck.cluster.queue.SearchSharing;
import io.cutcheck.cluster.scheduling.Scheduler;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Coordinates the searches of one machine's jobs, and helps with those of others. */
public final class SearchService implements SearchSharing {
  private static final int MOST_HELPERS = 100;
  private static final int FIRST_HELPERS = 4;

  private record Open(CheckId job, SearchHelpers helpers) {}

  private final SearchSettings settings;
  private final CheckOptions options;
  private final CheckpointShelf checkpoints;
  private final Scheduler scheduler;
  private final Places places;
  private final BackgroundTasks tasks;
  private final SearchAssistant assistant;
  private final Map<String, Open> open = new ConcurrentHashMap<>();
  private volatile Runnable changed = () -> {};

  /**
   * @param ownHost has this machine's searches hosted
   * @param hosts reaches the host of another's
   */
  public record Places(SearchHelpers.Source ownHost, Function<Grant.Help, SearchHost> hosts) {}

  public SearchService(
      SearchSettings settings,
      CheckOptions options,
      CheckpointShelf checkpoints,
      Scheduler scheduler,
      TraceLoader loader,
      Places places,
      BackgroundTasks tasks) {
    this.settings = settings;
    this.options = options;
    this.checkpoints = checkpoints;
    this.scheduler = scheduler;
    this.places = places;
    this.tasks = tasks;
    assistant = new SearchAssistant(settings, options, scheduler, loader, tasks);
  }

  /** The options under which a question's search is checkpointed, and spread over idle machines. */
  public CheckOptions optionsFor(QuestionContext question) {
    return options.withWorkers(
        task ->
            new SearchCoordinator(
                task, question, settings, scheduler, checkpoints, this::share, tasks));
  }

  private SearchHelpers share(
      String search, CheckId job, SearchInvitation invitation, PendingUnits units) {
    SearchHelpers helpers = places.ownHost.of(search, job, invitation, units);
    open.put(search, new Open(job, helpers));
    changed.run();
    return new SearchHelpers() {
      @Override
      public SearchHost.Reply state() {
        return helpers.state();
      }

      @Override
      public void dismiss() {
        open.remove(search);
        helpers.dismiss();
        changed.run();
      }
    };
  }

  @Override
  public void start(Runnable listener) {
    changed = listener;
  }

  /** It asks for a few helpers, and for more the more have come, since each must read the run. */
  @Override
  public SearchNeeds needs() {
    var wanted = new ArrayList<SearchNeeds.Wanted>();
    open.forEach(
        (search, it) -> {
          SearchHost.Reply state = it.helpers.state();
          if (state.host() != null) {
            int helpers = Math.min(MOST_HELPERS, FIRST_HELPERS + 3 * state.helpers());
            wanted.add(new SearchNeeds.Wanted(search, it.job, state.host(), helpers));
          }
        });
    return new SearchNeeds(
        wanted, assistant.helping().map(Grant.Help::search).orElse(null), assistant.declined());
  }

  @Override
  public void help(Grant.Help offer) {
    assistant.offer(offer, places.hosts.apply(offer), changed);
  }

  public boolean helpsWith(CheckId job) {
    return assistant.helping().filter(it -> it.job().id().equals(job)).isPresent();
  }
}
