package io.cutcheck.cluster.search;

import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** The searches that one node hosts: those of its own jobs, and those of some workers. */
public final class SearchBoard implements SearchHost, SearchHelpers.Source {
  private static final String PATH = "/peer/searches";
  private static final Duration OWNERS_SILENCE = Duration.ofSeconds(10);
  private static final Duration SILENCE = Duration.ofSeconds(15);
  private static final int MOST_SEARCHES = 4096;
  private static final int MOST_BYTES = 2 * Checksummed.MOST_BYTES;

  private final Peers peers;
  private final BackgroundTasks tasks;
  private final Map<String, HostedSearch> own = new ConcurrentHashMap<>();
  private final Map<String, HostedSearch> foreign = new ConcurrentHashMap<>();

  public SearchBoard(Peers peers, BackgroundTasks tasks) {
    this.peers = peers;
    this.tasks = tasks;
  }

  @Override
  public SearchHelpers of(
      String search, CheckId job, SearchInvitation invitation, PendingUnits units) {
    var hosted = new HostedSearch(job, peers.self().id(), invitation, units, tasks);
    own.put(search, hosted);
    return new SearchHelpers() {
      @Override
      public Reply state() {
        return hosted.renew();
      }

      @Override
      public void dismiss() {
        own.remove(search);
        hosted.close();
      }
    };
  }

  @Override
  public Reply send(Message message) throws IOException, InterruptedException {
    if (message.kind() == Kind.OPEN && foreign.size() < MOST_SEARCHES) {
      foreign.computeIfAbsent(message.search(), _ -> open(message));
    }
    boolean ofHelper = message.kind() == Kind.JOIN || message.kind() == Kind.NEXT;
    HostedSearch search =
        foreign.getOrDefault(message.search(), ofHelper ? own.get(message.search()) : null);
    if (search == null || !search.job.equals(message.job())) {
      return Reply.OVER;
    }
    return switch (message.kind()) {
      case OPEN -> search.renew();
      case RUN -> search.run(Objects.requireNonNullElse(message.bytes(), new byte[0]));
      case JOIN -> search.join(message);
      case NEXT -> search.next(message);
      case CLOSE -> {
        foreign.remove(message.search());
        search.close();
        yield Reply.OVER;
      }
    };
  }

  private HostedSearch open(Message first) {
    var units = new PendingUnits(tasks.clock());
    var search = new HostedSearch(first.job(), peers.self().id(), first.invitation(), units, tasks);
    tasks.once(
        "watching a search's owner",
        () -> {
          while (!search.ownerIsSilentFor(OWNERS_SILENCE)) {
            tasks.clock().sleep(Duration.ofSeconds(1));
          }
          foreign.remove(first.search(), search);
          search.close();
        });
    return search;
  }

  /** That node's board, as this one calls it. */
  public SearchHost at(String node) {
    return peers.isSelf(node)
        ? this
        : message ->
            peers.post(
                peers.find(node).orElseThrow(() -> new Unavailable(node + " has left")),
                PATH,
                message,
                Reply.class,
                SILENCE);
  }

  public PeerEndpoint endpoint() {
    return PeerEndpoint.post(PATH, call -> send(call.json(Message.class, MOST_BYTES)));
  }
}
