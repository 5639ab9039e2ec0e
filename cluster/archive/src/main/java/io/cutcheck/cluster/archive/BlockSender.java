package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.archive.Holder.Receipt;
import io.cutcheck.cluster.archive.HolderPoll.Answer;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/** Confirms a leader's blocks on disks. The model is {@code journal/trials/archive/copy.pml}. */
final class BlockSender {
  static final Duration SPARES_AFTER = Duration.ofMillis(500);

  private static final Duration GIVE_UP_AFTER = Duration.ofSeconds(5);
  private static final int SPARES_AT_ONCE = 2;

  private final HolderDirectory holders;
  private final HolderChoice choice;
  private final Clock clock;
  private final Map<String, HolderLink> links = new ConcurrentHashMap<>();

  /** A refusal may come after two others have confirmed the block. The next block heeds it. */
  private final AtomicReference<Answer<Receipt>> refusal = new AtomicReference<>();

  BlockSender(HolderDirectory holders, HolderChoice choice) {
    this.holders = holders;
    this.choice = choice;
    this.clock = holders.tasks().clock();
    holders.peers().onChange(_ -> {}, links::remove);
  }

  /** Empty unless the node, in its present session, took the last block that it was sent. */
  Optional<Receipt> lastReceipt(Member node) {
    return Optional.ofNullable(links.get(node.id()))
        .filter(link -> link.node().equals(node))
        .flatMap(HolderLink::lastReceipt);
  }

  Confirmation confirm(LogBlock block, boolean oneCopyWillDo)
      throws IOException, InterruptedException {
    if (!(block.home() instanceof BlockHome.Holders)) {
      throw new Unavailable("the cluster keeps its catalog in a bucket; give this node --store");
    }
    // A rebuild has since asked the disks itself, and that one may have been emptied for it.
    if (refusal.getAndSet(null) instanceof Answer<Receipt> late && !block.isFirst()) {
      requireNothingAfter(block, late.node(), late.value().newest());
    }
    var attempt = new Attempt(block, oneCopyWillDo);
    attempt.run();
    return new Confirmation(
        List.copyOf(attempt.synced), List.copyOf(attempt.complete), List.copyOf(attempt.refusing));
  }

  /** While the head has not gone back, no disk has anything beyond it or in its slot. */
  static void requireNothingAfter(LogBlock head, Member node, BlockId newest) throws Diverged {
    if (contradicts(newest, head)) {
      throw new Diverged(node.id() + " holds " + newest + ", but the newest should be " + head);
    }
  }

  private static boolean contradicts(BlockId newest, LogBlock head) {
    return newest.cluster() == head.id().cluster()
        && newest.position() >= head.position()
        && !newest.equals(head.id());
  }

  /** The state of one call of {@link #confirm}. */
  private final class Attempt {
    private final LogBlock block;
    private final List<String> listed;
    private final boolean oneCopyWillDo;
    private final BlockingQueue<Answer<Receipt>> answers = new LinkedBlockingQueue<>();
    private final Set<String> asked = new LinkedHashSet<>();
    private final Set<Member> pending = new LinkedHashSet<>();
    private final Set<Member> synced = new LinkedHashSet<>();
    private final Set<Member> complete = new LinkedHashSet<>();
    private final Set<Member> refusing = new LinkedHashSet<>();
    private final List<String> problems = new ArrayList<>();
    private final long startedAtNanos = clock.nanoTime();

    Attempt(LogBlock block, boolean oneCopyWillDo) {
      this.oneCopyWillDo = oneCopyWillDo;
      this.block = block;
      this.listed = block.home().holders();
    }

    /** Only listed nodes count while they may yet suffice, since only they are asked later. */
    void run() throws IOException, InterruptedException {
      holders.all().stream().filter(node -> listed.contains(node.id())).forEach(this::send);
      choice.wanted(listed).forEach(this::send);
      choice.able(listed).forEach(this::send);
      while (sufficeIfListed(Stream.concat(synced.stream(), pending.stream()))) {
        if (sufficeIfListed(synced.stream())) {
          return;
        }
        if (!awaitAnswer(SPARES_AFTER.minus(clock.since(startedAtNanos)))) {
          pending.forEach(choice::avoid);
          break;
        }
      }
      while (!isConfirmed()) {
        if (!mayYetSuffice() || clock.hasElapsed(SPARES_AFTER, startedAtNanos)) {
          sendToSpares();
        }
        if (pending.isEmpty() || clock.hasElapsed(GIVE_UP_AFTER, startedAtNanos)) {
          pending.forEach(node -> problems.add(node.id() + " does not answer"));
          problems.addFirst("only %d of %s can keep the catalog".formatted(synced.size(), listed));
          throw new Unavailable(String.join("; ", problems));
        }
        long roundAtNanos = clock.nanoTime();
        while (!isConfirmed()
            && !pending.isEmpty()
            && awaitAnswer(SPARES_AFTER.minus(clock.since(roundAtNanos)))) {
          if (!mayYetSuffice()) {
            sendToSpares();
          }
        }
      }
    }

    private boolean sufficeIfListed(Stream<Member> nodes) {
      return choice.suffice(
          nodes.filter(node -> listed.contains(node.id())).toList(),
          listed,
          oneCopyWillDo,
          refusing);
    }

    private boolean mayYetSuffice() {
      return choice.suffice(
          Stream.concat(synced.stream(), pending.stream()).toList(),
          listed,
          oneCopyWillDo,
          refusing);
    }

    private boolean isConfirmed() {
      return choice.suffice(synced, listed, oneCopyWillDo, refusing)
          || oneCopyWillDo
              && !synced.isEmpty()
              && (pending.isEmpty() || clock.hasElapsed(SPARES_AFTER, startedAtNanos));
    }

    private void sendToSpares() {
      List<Member> rest =
          choice.ranking(listed).stream().filter(node -> !asked.contains(node.id())).toList();
      choice.spread(rest, SPARES_AT_ONCE).forEach(this::send);
    }

    private void send(Member node) {
      if (asked.add(node.id())) {
        pending.add(node);
        links
            .compute(
                node.id(),
                (_, old) ->
                    old != null && old.node().equals(node) ? old : new HolderLink(node, holders))
            .send(block, this::hear);
      }
    }

    /** Also runs after the attempt has ended. */
    private void hear(Answer<Receipt> answer) {
      choice.noteRefusal(answer.node(), answer.isRefusal(holders.peers()));
      if (answer.failure() != null || answer.value().state() == Holder.State.STUCK) {
        choice.avoid(answer.node());
      } else if (contradicts(answer.value().newest(), block)) {
        refusal.accumulateAndGet(answer, Attempt::further);
      }
      answers.add(answer);
    }

    private static Answer<Receipt> further(Answer<Receipt> known, Answer<Receipt> other) {
      return known != null && known.value().newest().position() > other.value().newest().position()
          ? known
          : other;
    }

    private boolean awaitAnswer(Duration limit) throws Diverged, InterruptedException {
      Answer<Receipt> answer = clock.await(limit, answers::poll);
      if (answer == null) {
        return false;
      }
      pending.remove(answer.node());
      if (answer.failure() != null) {
        problems.add(answer.failure().getMessage());
        if (answer.isRefusal(holders.peers())) {
          refusing.add(answer.node());
        }
      } else if (answer.value().newest().equals(block.id())) {
        synced.add(answer.node());
        if (answer.value().state() == Holder.State.COMPLETE) {
          complete.add(answer.node());
        }
      } else {
        requireNothingAfter(block, answer.node(), answer.value().newest());
      }
      return true;
    }
  }
}
