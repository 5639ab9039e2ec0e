package io.cutcheck.cluster.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;

/** Follows hashes backwards through the stretches of one disk. */
record ChainWalker(HolderLog log) {
  /** One answer has about this much. */
  static final int CHUNK_BYTES = 2 << 20;

  /** The predecessor of the oldest block here that leads to this one; empty if it is not here. */
  Optional<BlockId> reach(BlockId id) throws IOException {
    List<BlockRange> path = path(id);
    return path.isEmpty() ? Optional.empty() : Optional.of(path.getLast().after());
  }

  /**
   * One chunk of the blocks that lead to this one, from the given position on.
   *
   * @param backwards whether the chunk ends with that block, or else starts at the position
   */
  List<LogBlock> read(long from, BlockId upTo, boolean backwards) throws IOException {
    List<BlockRange> path = path(upTo);
    for (BlockRange stretch : backwards ? path : path.reversed()) {
      long first = Math.max(from, stretch.after().position() + 1);
      long last = stretch.last().position();
      if (first <= last && (backwards || first == from)) {
        while (first < last && stretch.offsetOf(last + 1) - stretch.offsetOf(first) > CHUNK_BYTES) {
          first += backwards ? 1 : 0;
          last -= backwards ? 0 : 1;
        }
        return log.read(stretch, first, last);
      }
    }
    throw new MissingBlocks("position " + from + " on the way to " + upTo + " is not here");
  }

  /** The unbroken chains, with those joined that continue each other. */
  List<Holder.Range> ranges() {
    var starts = new LinkedHashMap<BlockId, BlockId>();
    log.stretches().stream()
        .sorted(Comparator.comparingLong(stretch -> stretch.after().position()))
        .forEach(
            stretch -> {
              BlockId earlier = starts.remove(stretch.after());
              starts.putIfAbsent(stretch.last(), earlier == null ? stretch.after() : earlier);
            });
    return starts.entrySet().stream()
        .map(range -> new Holder.Range(range.getValue(), range.getKey()))
        .toList();
  }

  /** The newest first. */
  private List<BlockRange> path(BlockId id) throws IOException {
    List<BlockRange> all = log.stretches();
    var byLast = new HashMap<BlockId, BlockRange>();
    all.forEach(stretch -> byLast.put(stretch.last(), stretch));
    var path = new ArrayList<BlockRange>();
    for (BlockId wanted = id; ; wanted = path.getLast().after()) {
      BlockRange found = byLast.containsKey(wanted) ? byLast.get(wanted) : inside(all, wanted);
      if (found == null) {
        return path;
      }
      path.add(found);
    }
  }

  private BlockRange inside(List<BlockRange> all, BlockId id) throws IOException {
    for (BlockRange stretch : all) {
      if (stretch.covers(id)
          && log.read(stretch, id.position(), id.position()).getFirst().id().equals(id)) {
        return stretch.upTo(id);
      }
    }
    return null;
  }
}
