package io.cutcheck.previous.store;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.peer.Transport;
import io.cutcheck.previous.store.StoredNotes.Dated;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Puts a note on three nodes, and waits for two that lie apart. A rebuild asks every node. */
record NoteReplicator(Peers peers, StoredNotes own, BackgroundTasks tasks) {
  static final String PATH = "/peer/notes";
  static final String LACKING_PATH = "/peer/lacking-notes";
  static final String REPAIR_PATH = "/peer/repair-notes";

  private static final int COPIES = 3;
  private static final int MOST_ASKED = 9;
  private static final int KEYS_AT_ONCE = 2000;
  private static final int NODES_AT_ONCE = 16;
  private static final Duration ASK_AGAIN = Duration.ofMillis(200);
  private static final Duration SILENCE = Duration.ofSeconds(10);

  private enum Outcome {
    STORED,
    /** It is of a version that keeps no notes. */
    KEEPS_NONE,
    FAILED
  }

  private record Answer(Member node, Outcome outcome) {}

  /**
   * @param near the nodes to prefer: a run's replicas are asked about it before a pin
   */
  void write(Dated note, List<String> near) throws IOException, InterruptedException {
    List<Member> workers = peers.workers().isEmpty() ? peers.all() : peers.workers();
    var able = new ArrayList<>(workers.isEmpty() ? List.of(peers.self()) : workers);
    var untried =
        new ArrayList<>(
            Stream.concat(
                    peers.live(near).stream().filter(able::contains),
                    Peers.rank(note.note().name(), able).stream())
                .distinct()
                .toList());
    var answers = new LinkedBlockingQueue<Answer>();
    var open = new ArrayList<Member>();
    var stored = new ArrayList<Member>();
    int wanted = COPIES;
    int failures = 0;
    while (stored.size() < Math.min(2, able.size()) || !Spread.survivesOneLoss(stored, able)) {
      while (!untried.isEmpty()
          && (open.size() + stored.size() < wanted || open.isEmpty())
          && open.size() + stored.size() + failures < MOST_ASKED) {
        List<Member> chosen = Stream.concat(stored.stream(), open.stream()).toList();
        Member node = Spread.farthest(chosen, peers.trustedFirst(untried));
        untried.remove(node);
        open.add(node);
        tasks.once("a note", () -> answers.add(new Answer(node, send(node, note))));
      }
      boolean hasSpare = !untried.isEmpty() && wanted < MOST_ASKED;
      Duration patience = hasSpare ? Peers.POLL_TIMEOUT : SILENCE;
      Answer answer = open.isEmpty() ? null : tasks.clock().await(patience, answers::poll);
      if (answer == null && (open.isEmpty() || !hasSpare)) {
        throw new Unavailable(
            "too few nodes, or only those of one machine or zone, have stored it");
      }
      if (answer == null) {
        wanted++;
        continue;
      }
      open.remove(answer.node());
      switch (answer.outcome()) {
        case STORED -> stored.add(answer.node());
        case KEEPS_NONE -> able.remove(answer.node());
        case FAILED -> failures++;
      }
    }
    if (stored.isEmpty()) {
      own.add(note); // All workers are older than this node.
    }
  }

  /**
   * Sees to it that three of these nodes have each of this one's notes. No record says who has one,
   * so all go by the same ranking.
   */
  void handOver(List<Member> nodes) throws IOException {
    var owed = new TreeMap<Member, List<String>>(Comparator.comparing(Member::id));
    for (var notes : own.keysByName().entrySet()) {
      var ranked = new ArrayList<>(Peers.rank(notes.getKey(), nodes));
      var chosen = new ArrayList<Member>();
      while (chosen.size() < COPIES && !ranked.isEmpty()) {
        chosen.add(Spread.farthest(chosen, ranked));
        ranked.remove(chosen.getLast());
      }
      chosen.removeIf(node -> peers.isSelf(node.id()));
      chosen.forEach(
          node -> owed.computeIfAbsent(node, _ -> new ArrayList<>()).addAll(notes.getValue()));
    }
    IOException failure = null;
    for (var keys : owed.entrySet()) {
      try {
        handOver(keys.getKey(), keys.getValue());
      } catch (IOException e) {
        failure = Transport.ErrorReply.isUnknownCall(e) ? failure : e;
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  private void handOver(Member node, List<String> keys) throws IOException {
    for (List<String> some : keys.stream().gather(Gatherers.windowFixed(KEYS_AT_ONCE)).toList()) {
      for (String key : peers.post(node, LACKING_PATH, some, String[].class, SILENCE)) {
        if (own.read(key).orElse(null) instanceof Dated note) {
          peers.post(node, PATH, note, Boolean.class, SILENCE);
        }
      }
    }
  }

  /**
   * For a node that has just joined: returns once all others have handed their notes over, or none
   * has come for so long. Those of later ticks don't count, or busy clients could keep it waiting.
   */
  void awaitHandOvers(Catalog catalog, Duration patience) throws IOException, InterruptedException {
    String id = catalog.id();
    long joined = catalog.clock().now();
    List<Member> unheard = peers.all().stream().filter(node -> !peers.isSelf(node.id())).toList();
    long progressAt = tasks.clock().nanoTime();
    while (!unheard.isEmpty() && !tasks.clock().hasElapsed(patience, progressAt)) {
      Set<String> before = own.keys();
      unheard =
          unheard.stream()
              .filter(peers.all()::contains)
              .gather(Gatherers.mapConcurrent(NODES_AT_ONCE, this::askToHandOver))
              .flatMap(Optional::stream)
              .toList();
      tasks.clock().sleep(unheard.isEmpty() ? Duration.ZERO : ASK_AGAIN);
      if (!unheard.isEmpty() && own.hasGainedEarlier(before, catalog, id, joined)) {
        progressAt = tasks.clock().nanoTime();
      }
    }
  }

  /** Returns the node if it is to be asked again. */
  private Optional<Member> askToHandOver(Member node) {
    boolean done;
    try {
      long session = peers.self().incarnation();
      done = peers.post(node, REPAIR_PATH, session, Boolean.class, Peers.POLL_TIMEOUT);
    } catch (IOException e) {
      done = Transport.ErrorReply.isUnknownCall(e);
    }
    return done ? Optional.empty() : Optional.of(node);
  }

  private Outcome send(Member node, Dated note) {
    try {
      if (peers.isSelf(node.id())) {
        own.add(note);
      } else {
        peers.post(node, PATH, note, Boolean.class, SILENCE);
      }
      return Outcome.STORED;
    } catch (IOException e) {
      return Transport.ErrorReply.isUnknownCall(e) ? Outcome.KEEPS_NONE : Outcome.FAILED;
    }
  }
}
