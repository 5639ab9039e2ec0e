package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.peer.Member;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Gets blocks from whichever nodes have them, for one caller. A replay first finds its whole way
 * backwards from the target, by hashes, so that it never passes on a block of another branch.
 */
final class BlockFetcher {
  /** A node that has met damage knows better at its second attempt. */
  private static final int ATTEMPTS_A_NODE = 2;

  /** A node has every block from the successor of one to the other. */
  private record Leg(Member node, BlockId after, BlockId last) {}

  private final HolderDirectory holders;
  private final Collection<String> likely;
  private final Map<String, Integer> failures = new HashMap<>();

  BlockFetcher(HolderDirectory holders, Collection<String> likely) {
    this.holders = holders;
    this.likely = likely;
  }

  /** Passes on the blocks after one, up to and with the other. */
  void replay(BlockId after, BlockId target, LogArchive.BlockVisitor visitor)
      throws IOException, InterruptedException {
    BlockId reached = after;
    var way = new ArrayDeque<Leg>();
    while (reached.position() < target.position()) {
      if (way.isEmpty()) {
        plan(reached.position(), target, way);
      }
      List<LogBlock> chunk = read(way.element(), reached.position() + 1, false);
      if (chunk.isEmpty()) {
        way.clear();
        continue;
      }
      if (!chunk.getFirst().previous().equals(reached)) {
        break;
      }
      for (LogBlock block : chunk) {
        visitor.visit(block);
      }
      reached = chunk.getLast().id();
      if (reached.equals(way.element().last())) {
        way.remove();
      }
    }
    if (!reached.equals(target)) {
      throw new MissingBlocks(after + " is not in the history of " + target);
    }
  }

  /** A chunk that ends with this block, and starts no earlier than the position. */
  List<LogBlock> endingWith(BlockId last, long from) throws IOException, InterruptedException {
    while (true) {
      List<LogBlock> chunk = read(find(last), from, true);
      if (!chunk.isEmpty()) {
        return chunk;
      }
    }
  }

  private void plan(long reached, BlockId target, Deque<Leg> way)
      throws MissingBlocks, InterruptedException {
    for (BlockId wanted = target; wanted.position() > reached; wanted = way.getFirst().after()) {
      way.addFirst(find(wanted));
    }
  }

  private Leg find(BlockId id) throws MissingBlocks, InterruptedException {
    var tiers = new ArrayList<>(holders.tiers(likely));
    tiers.addFirst(List.of(holders.peers().self()));
    for (boolean again = true; again; ) {
      again = false;
      for (List<Member> tier : tiers) {
        HolderPoll<Optional<BlockId>> poll =
            holders.poll(tier.stream().filter(this::isWorthAsking).toList(), h -> h.reach(id));
        var answer =
            poll.next(after -> after.filter(a -> a.position() < id.position()).isPresent());
        if (answer.isPresent()) {
          return new Leg(answer.get().node(), answer.get().value().orElseThrow(), id);
        }
        poll.failures().forEach(failed -> failures.merge(failed.node().id(), 1, Integer::sum));
        again |= !poll.failures().isEmpty();
      }
    }
    throw new MissingBlocks("no node that answers has " + id);
  }

  private boolean isWorthAsking(Member node) {
    return failures.getOrDefault(node.id(), 0) < ATTEMPTS_A_NODE;
  }

  /** Empty if the node fails, which is noted. */
  private List<LogBlock> read(Leg leg, long from, boolean backwards) {
    try {
      List<LogBlock> chunk = holders.of(leg.node()).read(from, leg.last(), backwards);
      for (int i = 1; i < chunk.size(); i++) {
        if (!chunk.get(i).previous().equals(chunk.get(i - 1).id())) {
          throw new DamagedData(leg.node().id() + " sent a broken chain");
        }
      }
      if (backwards && !chunk.getLast().id().equals(leg.last())) {
        throw new DamagedData(leg.node().id() + " sent another block than " + leg.last());
      }
      failures.remove(leg.node().id());
      return chunk;
    } catch (IOException e) {
      failures.merge(leg.node().id(), 1, Integer::sum);
      return List.of();
    }
  }
}
