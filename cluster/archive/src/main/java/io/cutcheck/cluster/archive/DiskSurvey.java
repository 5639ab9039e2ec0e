package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.archive.Holder.Inventory;
import io.cutcheck.cluster.peer.Member;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Finds the longest unbroken chain on all members' disks, and every reason to doubt it. */
final class DiskSurvey {
  /** Makes sure that this node has a sound copy. */
  interface SnapshotSource {
    void fetch(Snapshot snapshot) throws IOException, InterruptedException;
  }

  private record Start(Optional<Snapshot> snapshot, BlockId at) {}

  private final HolderDirectory holders;
  private final SnapshotSource snapshots;
  private final Map<String, Inventory> answers = new TreeMap<>();
  private final List<String> doubts = new ArrayList<>();
  private final Map<String, Long> clusterOfDoubt = new TreeMap<>();

  /** The last block of every range, the highest first, and the nodes on which it ends one. */
  private final Map<BlockId, SortedSet<String>> ends =
      new TreeMap<>(
          Comparator.comparingLong(BlockId::position).thenComparing(BlockId::hash).reversed());

  DiskSurvey(HolderDirectory holders, SnapshotSource snapshots) {
    this.holders = holders;
    this.snapshots = snapshots;
  }

  /**
   * Why the answers can't show that nothing follows this block. A confirmed successor is on two of
   * its holders, so all but one must answer. A blank disk has forgotten, so it counts as silent.
   */
  static Optional<String> whyUnsure(LogBlock last, Map<String, Inventory> answers) {
    List<String> listed = last.home().holders();
    var disks = new TreeMap<>(answers);
    disks
        .values()
        .removeIf(disk -> !last.isFirst() && disk.newestOf(last.id().cluster()).isEmpty());
    // Nothing is written beyond the last block that was chosen, so no power cut leaves such damage.
    disks
        .values()
        .removeIf(
            disk ->
                disk.damage().stream()
                    .anyMatch(
                        it -> it.cluster() == last.id().cluster() && it.first() > last.position()));
    var silent = new ArrayList<>(listed);
    silent.removeIf(node -> disks.remove(node) != null);
    // One that has another id now answers for the holder that it was, but for no second.
    for (Inventory renamed : disks.values()) {
      renamed.names().stream().filter(silent::contains).findFirst().ifPresent(silent::remove);
    }
    return silent.size() > 1 || silent.size() == listed.size()
        ? Optional.of(
            "of the holders "
                + listed
                + ", "
                + silent
                + " are away or blank, or their logs end in damage")
        : Optional.empty();
  }

  /** The ids that these nodes have, and those that their disks have had. */
  static Set<String> namesOf(Map<String, Inventory> answers) {
    var names = new TreeSet<>(answers.keySet());
    answers.values().forEach(disk -> names.addAll(disk.names()));
    return names;
  }

  LongestChain run(OptionalLong cluster) throws InterruptedException {
    for (var answer : holders.poll(holders.all(), Holder::inventory).all().entrySet()) {
      note(answer.getKey(), answer.getValue(), cluster);
    }
    long highest = ends.keySet().stream().mapToLong(BlockId::position).max().orElse(0);
    var tips = new ArrayList<LogBlock>();
    for (BlockId end : ends.keySet()) {
      try {
        tips.addAll(new BlockFetcher(holders, ends.get(end)).endingWith(end, end.position()));
      } catch (IOException e) {
        doubts.add(end + " on " + ends.get(end) + " can't be read");
      }
    }
    // Of two blocks for one slot, the one on more disks is the likelier to have been confirmed.
    tips.sort(
        Comparator.comparingLong(LogBlock::position)
            .thenComparingInt(tip -> ends.get(tip.id()).size())
            .reversed());
    for (LogBlock tip : tips) {
      for (Start start : startsOf(tip)) {
        Optional<Set<BlockId>> passed = replay(start, tip, tips);
        if (passed.isPresent()) {
          tips.forEach(other -> doubtBranch(other, start.at(), tip, passed.get()));
          // These can't tell what followed, so they count as silent.
          answers.values().removeIf(disk -> disk.mayHaveLostBeyond(tip.id()));
          whyUnsure(tip, answers).ifPresent(why -> doubts.add("the chain may be short: " + why));
          return result(start.snapshot(), Optional.of(tip), highest);
        }
      }
    }
    doubts.add("the nodes " + answers.keySet() + " have no unbroken chain");
    return result(newestSnapshot(cluster), Optional.empty(), highest);
  }

  private Optional<Snapshot> newestSnapshot(OptionalLong cluster) throws InterruptedException {
    List<Snapshot> all =
        answers.values().stream()
            .flatMap(inventory -> inventory.snapshots().stream())
            .filter(snapshot -> snapshot.at().cluster() == cluster.orElse(snapshot.at().cluster()))
            .distinct()
            .sorted(Comparator.comparingLong(snapshot -> -snapshot.at().position()))
            .toList();
    for (Snapshot snapshot : all) {
      try {
        snapshots.fetch(snapshot);
        return Optional.of(snapshot);
      } catch (IOException e) {
        doubts.add(snapshot + " can't be read");
      }
    }
    return Optional.empty();
  }

  private LongestChain result(Optional<Snapshot> snapshot, Optional<LogBlock> last, long highest) {
    var answered = new HashSet<List<String>>();
    answers.forEach(
        (id, disk) -> answered.add(Stream.concat(Stream.of(id), disk.names().stream()).toList()));
    return new LongestChain(snapshot, last, highest, List.copyOf(doubts), clusterOfDoubt, answered);
  }

  private void note(Member node, Inventory inventory, OptionalLong cluster) {
    answers.put(node.id(), inventory);
    for (Holder.Range range : inventory.ranges()) {
      if (range.last().cluster() == cluster.orElse(range.last().cluster())) {
        ends.computeIfAbsent(range.last(), _ -> new TreeSet<>()).add(node.id());
      }
    }
  }

  private static List<Start> startsOf(LogBlock tip) {
    var starts = new ArrayList<Start>();
    tip.snapshots()
        .forEach(snapshot -> starts.add(new Start(Optional.of(snapshot), snapshot.at())));
    starts.add(new Start(Optional.empty(), BlockId.origin(tip.id().cluster())));
    return starts;
  }

  /** Empty if the chain breaks. Else those of the tips and their predecessors that lie on it. */
  private Optional<Set<BlockId>> replay(Start start, LogBlock last, List<LogBlock> tips)
      throws InterruptedException {
    var watched = new HashSet<BlockId>();
    tips.forEach(tip -> watched.addAll(List.of(tip.id(), tip.previous())));
    var passed = new HashSet<>(List.of(start.at()));
    try {
      new BlockFetcher(holders, last.home().holders())
          .replay(
              start.at(),
              last.id(),
              block -> {
                if (block.isFirst() && !block.snapshots().isEmpty() && start.snapshot().isEmpty()) {
                  throw new MissingBlocks(block + " follows rows that no block made");
                }
                if (watched.contains(block.id())) {
                  passed.add(block.id());
                }
              });
      if (start.snapshot().isPresent()) {
        snapshots.fetch(start.snapshot().get());
      }
      return Optional.of(passed);
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /** One block off the chain, on one node, whose slot was confirmed for another, harms nothing. */
  private void doubtBranch(LogBlock tip, BlockId start, LogBlock last, Set<BlockId> passed) {
    SortedSet<String> nodes = ends.get(tip.id());
    if (tip.id().cluster() != last.id().cluster()) {
      doubts.add(nodes + " hold the catalog of another cluster, up to " + tip);
      clusterOfDoubt.put(doubts.getLast(), tip.id().cluster());
    } else if (tip.position() > last.position()) {
      doubts.add("the chain may be short: %s on %s lies beyond a gap".formatted(tip, nodes));
    } else if (tip.position() > start.position() && !passed.contains(tip.id())) {
      boolean unconfirmed =
          tip.position() < last.position()
              && passed.contains(tip.previous())
              && nodes.size() == 1
              && tip.home().holders().size() > 1;
      if (!unconfirmed) {
        doubts.add(
            "there are two chains: one ends at %s, one at %s on %s".formatted(last, tip, nodes));
      }
    }
  }
}
