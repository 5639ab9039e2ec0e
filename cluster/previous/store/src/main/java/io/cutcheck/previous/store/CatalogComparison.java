package io.cutcheck.previous.store;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.MissingRuns;
import io.cutcheck.previous.catalog.Roster;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.peer.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides when this disk is held against the catalog: before the node serves in a new session,
 * after it has connected again, and when another node has found a loss. From then on nobody answers
 * until so many disks have been compared that none of the others can know more. Since this disk may
 * be one that shows nothing, a new session also waits a little for the others' first look.
 */
final class CatalogComparison {
  private static final String PATH = "/peer/compare";
  private static final String PROGRESS_PATH = "/peer/compared";
  private static final int ASKED_AT_ONCE = 8;
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration WAIT_FOR_ABSENT = Duration.ofSeconds(2);
  private static final Duration WAIT_FOR_COMPARING = Duration.ofSeconds(30);
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  /** Notes in {@link MissingRuns} what the disk has beyond the catalog. */
  interface Search {
    void findLosses() throws IOException;
  }

  private enum Progress {
    /** It has not answered. */
    UNKNOWN,
    COMPARING,
    COMPARED,
    /** It has also waited for the others. */
    SETTLED
  }

  private record Answer(String node, Progress progress) {}

  private record Occasion(long session, long connection, long requests) {}

  private final Catalog catalog;
  private final Peers peers;
  private final ClusterTerms terms;
  private final Search search;
  private final BackgroundTasks tasks;
  private final AtomicLong requests = new AtomicLong();
  private volatile Occasion last;
  private volatile Long settledInSession;

  CatalogComparison(
      Catalog catalog, Peers peers, ClusterTerms terms, Search search, BackgroundTasks tasks) {
    this.tasks = tasks;
    this.catalog = catalog;
    this.peers = peers;
    this.terms = terms;
    this.search = search;
  }

  /** Called once, after the first {@link #compareBeforeServing}. */
  void start() {
    tasks.repeat("comparison", LOOK_EVERY, this::compareIfDue);
  }

  List<PeerEndpoint> endpoints() {
    return List.of(
        PeerEndpoint.post(PATH, _ -> requests.incrementAndGet()),
        PeerEndpoint.post(PROGRESS_PATH, _ -> progress()));
  }

  void compareBeforeServing() throws IOException {
    long session = catalog.session();
    compare();
    try {
      awaitOthers(catalog.roster().read());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Unavailable("the node is stopping", e);
    }
    settledInSession = session;
  }

  /** It can't wait for good, since a sound cluster must serve with nodes down. */
  private void awaitOthers(Roster roster) throws InterruptedException {
    long start = tasks.clock().nanoTime();
    var open = new ArrayList<>(roster.holders(node -> !peers.isSelf(node)));
    var asked = new HashSet<String>();
    var comparing = new HashSet<String>();
    var answers = new LinkedBlockingQueue<Answer>();
    while (roster.used()
        && roster.mayHaveOnlyCopies(open, terms.copies())
        && !tasks
            .clock()
            .hasElapsed(comparing.isEmpty() ? WAIT_FOR_ABSENT : WAIT_FOR_COMPARING, start)) {
      for (Member node : peers.trustedFirst(peers.live(open))) {
        if (asked.size() < ASKED_AT_ONCE && asked.add(node.id())) {
          tasks.once("a question", () -> answers.add(new Answer(node.id(), progressOf(node))));
        }
      }
      if (tasks.clock().await(POLL, answers::poll) instanceof Answer answer) {
        asked.remove(answer.node());
        comparing.remove(answer.node());
        switch (answer.progress()) {
          case SETTLED -> open.clear();
          case COMPARED -> open.remove(answer.node());
          case COMPARING -> comparing.add(answer.node());
          case UNKNOWN -> Collections.rotate(open, -1);
        }
      }
      comparing.removeIf(node -> peers.find(node).isEmpty());
    }
  }

  /** It pauses after an answer that calls for another question. */
  private Progress progressOf(Member node) throws InterruptedException {
    Progress progress;
    try {
      progress = peers.post(node, PROGRESS_PATH, "", Progress.class, Peers.POLL_TIMEOUT);
    } catch (IOException e) {
      // An older version will never compare.
      progress = Transport.ErrorReply.isUnknownCall(e) ? Progress.COMPARED : Progress.UNKNOWN;
    }
    if (progress.compareTo(Progress.COMPARED) < 0) {
      tasks.clock().sleep(POLL);
    }
    return progress;
  }

  private Progress progress() throws Unavailable {
    if (catalog.isExternal()) {
      catalog.catchUp(); // This node may not have noticed yet that its server has gone.
    }
    Occasion now = occasion();
    if (!(last instanceof Occasion done)
        || done.session() != now.session()
        || done.connection() != now.connection()) {
      return Progress.COMPARING;
    }
    return Objects.equals(settledInSession, now.session()) ? Progress.SETTLED : Progress.COMPARED;
  }

  private void compare() throws IOException {
    Occasion now = occasion();
    search.findLosses();
    Roster roster = catalog.roster().read();
    if (catalog.missing().hearFrom(peers.self().id(), roster, terms.copies())) {
      peers.all().stream()
          .filter(node -> !peers.isSelf(node.id()))
          .forEach(node -> peers.tell(node, PATH));
    }
    last = now;
  }

  /** In a new session the disk must first be bound, and that compares it. */
  private void compareIfDue() throws IOException {
    Occasion now = occasion();
    if (now.session() == last.session() && !now.equals(last)) {
      compare();
    }
  }

  private Occasion occasion() {
    return new Occasion(catalog.session(), catalog.connection(), requests.get());
  }
}
