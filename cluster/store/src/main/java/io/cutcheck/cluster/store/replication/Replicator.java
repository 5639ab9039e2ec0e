package io.cutcheck.cluster.store.replication;

import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.ProtocolLog;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.peer.Spread;
import io.cutcheck.cluster.store.policy.StoragePolicy;
import io.cutcheck.cluster.store.replication.HoldRequest.Held;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Gets a file onto a majority of its replicas, which must span the cluster's {@code Layout}. It
 * returns as soon as the majority has confirmed; the last copy finishes in the background, or else
 * is left to repair.
 */
public record Replicator(
    Peers peers,
    HoldDispatcher holders,
    RepairQueue repairs,
    StoragePolicy terms,
    BackgroundTasks tasks) {
  private static final Duration HEDGE_AFTER = Duration.ofMillis(1500);

  /**
   * A large file gets longer. On a busy core it may rightly go this slowly, and a spare copy would
   * slow it more.
   */
  private static final long SLOW_BYTES_A_MILLISECOND = 30_000;

  private static final int CROWDED_PATIENCE = 8;

  private record Answer(Member node, Held held, Throwable failure) {
    boolean declines() {
      return failure == null && held.copy() != HoldRequest.Copy.HERE;
    }
  }

  /**
   * Asks the first nodes, and one more for each that fails, dawdles or is behind. One that is
   * behind is asked again last, and must then take the file.
   *
   * @param areApart whether a majority on those nodes counts
   * @param ownCopy ends once this node has written the file and read it back; null if it is to be
   *     asked like any other
   * @param isCrowded whether this node has more to send than it can, so that any peer seems slow
   * @param touched takes every node that is asked, also if this fails
   * @return the replicas, those that have confirmed first
   */
  public List<String> gather(
      HoldRequest request,
      List<Member> nodes,
      Predicate<List<Member>> areApart,
      Future<?> ownCopy,
      BooleanSupplier isCrowded,
      Collection<String> touched)
      throws IOException, InterruptedException {
    int wanted = terms.copies();
    int majority = wanted / 2 + 1;
    Predicate<List<Member>> suffice =
        some -> some.size() >= majority && (majority == 1 || areApart.test(some));
    var spares = new ArrayList<>(nodes);
    var answers = new LinkedBlockingQueue<Answer>();
    var confirmed = new ArrayList<Member>();
    var pending = new ArrayList<Member>();
    var failures = new ArrayList<String>();
    var declined = new ArrayList<Member>();
    var isOver = new AtomicBoolean();
    Runnable repairIfDeclined =
        () -> {
          if (isOver.get() && answers.stream().anyMatch(Answer::declines)) {
            request.files().forEach(repairs::lackingOnceNamed);
          }
        };
    boolean slow = false;
    Duration patience = patienceFor(request.blob().bytes());
    while (true) {
      var asked = new ArrayList<>(confirmed);
      asked.addAll(pending);
      while (!spares.isEmpty() && (slow || asked.size() < wanted || !suffice.test(asked))) {
        boolean forSpread = !slow && asked.size() >= wanted;
        Member node =
            Spread.farthest(slow ? confirmed : asked, forSpread ? spares : trusted(spares));
        if (forSpread && !suffice.test(Stream.concat(asked.stream(), spares.stream()).toList())) {
          break;
        }
        slow = false;
        spares.remove(node);
        pending.add(node);
        asked.add(node);
        touched.add(node.id());
        Future<?> begun = peers.isSelf(node.id()) ? ownCopy : null;
        boolean mayDecline =
            request.enclosed().isEmpty()
                && nodes.size() > wanted
                && !peers.isSelf(node.id())
                && !declined.contains(node)
                && !declined.containsAll(spares);
        HoldRequest asking = mayDecline ? request.declinable() : request;
        if (begun != null && begun.isDone()) {
          answers.add(answer(node, request, begun));
        } else {
          tasks.once(
              "a copy",
              () -> {
                answers.add(answer(node, asking, begun));
                repairIfDeclined.run();
              });
        }
      }
      if (suffice.test(confirmed)) {
        isOver.set(true);
        repairIfDeclined.run();
        return replicas(request, confirmed, pending, wanted);
      }
      if (!suffice.test(asked)) {
        String what =
            asked.size() < majority
                ? "fewer than " + majority + " nodes"
                : "only one machine or zone";
        throw new Unavailable(
            "%s can store %s now %s%s"
                .formatted(what, request.file().run(), failures, terms.whyMoreCopies()));
      }
      if (tasks.isClosed()) {
        throw new Unavailable("the node is stopping");
      }
      Answer answer = tasks.clock().await(patience, answers::poll);
      if (answer == null && isCrowded.getAsBoolean()) {
        answer = tasks.clock().await(patience.multipliedBy(CROWDED_PATIENCE - 1), answers::poll);
      }
      slow = answer == null;
      if (answer != null) {
        pending.remove(answer.node());
        if (answer.declines()) {
          touched.remove(answer.node().id());
          declined.add(answer.node());
          spares.add(answer.node());
        } else if (answer.failure() == null) {
          ProtocolLog.receiveConfirmation(answer.held().messageId());
          confirmed.add(answer.node());
        } else {
          failures.add(answer.failure().getMessage());
        }
      }
    }
  }

  static Duration patienceFor(long bytes) {
    return HEDGE_AFTER.plusMillis(bytes / SLOW_BYTES_A_MILLISECOND);
  }

  /** Those that have not just failed a call, unless all have. */
  private List<Member> trusted(List<Member> nodes) {
    var trusted =
        nodes.stream().filter(node -> peers.isSelf(node.id()) || peers.trusts(node.id())).toList();
    return trusted.isEmpty() ? nodes : trusted;
  }

  private List<String> replicas(
      HoldRequest request, List<Member> confirmed, List<Member> pending, int wanted) {
    var widest = new ArrayList<>(ReplicaPlacement.candidates(List.of(), confirmed));
    widest.addAll(ReplicaPlacement.candidates(List.copyOf(widest), pending));
    List<Member> chosen = widest.subList(0, Math.min(wanted, widest.size()));
    if (chosen.size() < wanted
        || !ReplicaPlacement.fartherApart(peers, request.file().run(), chosen, wanted).isEmpty()) {
      request.files().forEach(repairs::lackingOnceNamed);
    }
    return chosen.stream().map(Member::id).toList();
  }

  private Answer answer(Member node, HoldRequest request, Future<?> begun) {
    try {
      if (begun == null) {
        return new Answer(node, holders.ask(node, request), null);
      }
      begun.get();
      return new Answer(node, new Held(HoldRequest.Copy.HERE, null), null);
    } catch (IOException | ExecutionException | InterruptedException | RuntimeException | Error e) {
      request.files().forEach(repairs::lackingOnceNamed);
      return new Answer(node, null, e);
    }
  }
}
