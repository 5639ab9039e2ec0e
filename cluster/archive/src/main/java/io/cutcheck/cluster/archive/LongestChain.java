package io.cutcheck.cluster.archive;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a rebuild can replay: the snapshot, or empty rows, and every block from there to the last.
 *
 * @param last empty if no block can be replayed. A snapshot may then be all that is left
 * @param highest the highest position seen anywhere, in the chain or not
 * @param doubts why the chain may be short, or is not the only one, in words for an operator
 * @param clusterOfDoubt for those that are about the blocks of another cluster, its id
 * @param answered for each node that was heard, its id and then its disk's former ones; none in a
 *     bucket
 */
public record LongestChain(
    Optional<Snapshot> snapshot,
    Optional<LogBlock> last,
    long highest,
    List<String> doubts,
    Map<String, Long> clusterOfDoubt,
    Set<List<String>> answered) {

  /** Those of these nodes for which no disk has answered. Each answers for one at most. */
  public List<String> silentAmong(List<String> nodes) {
    var silent = new ArrayList<>(nodes);
    answered.forEach(
        ids -> ids.stream().filter(nodes::contains).findFirst().ifPresent(silent::remove));
    return silent;
  }

  /** The same chain, as if the other nodes had been silent. */
  public LongestChain answeredOnlyBy(Predicate<String> nodes) {
    var some = answered.stream().filter(ids -> nodes.test(ids.getFirst()));
    return new LongestChain(
        snapshot, last, highest, doubts, clusterOfDoubt, some.collect(Collectors.toSet()));
  }

  LongestChain withDoubt(String doubt) {
    List<String> all = Stream.concat(doubts.stream(), Stream.of(doubt)).toList();
    return new LongestChain(snapshot, last, highest, all, clusterOfDoubt, answered);
  }
}
