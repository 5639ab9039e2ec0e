package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.FailureDomains;
import io.cutcheck.cluster.common.Placed;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Every member's holder. The node's own is called directly, even while it has no session. */
final class HolderDirectory {
  private record Listing(
      Member self, List<Member> members, List<Member> all, Function<Placed, String> machine) {}

  private final Peers peers;
  private final BackgroundTasks tasks;
  private final Supplier<Holder> own;
  private volatile Listing listing = new Listing(null, null, null, null);

  HolderDirectory(Peers peers, BackgroundTasks tasks, Supplier<Holder> own) {
    this.peers = peers;
    this.tasks = tasks;
    this.own = own;
  }

  Peers peers() {
    return peers;
  }

  BackgroundTasks tasks() {
    return tasks;
  }

  Holder of(Member node) {
    return peers.isSelf(node.id()) ? own.get() : new RemoteHolder(peers, node);
  }

  /** This node first. It is the same object until the members change. */
  List<Member> all() {
    return listing().all();
  }

  /** Tells their machines apart. */
  Function<Placed, String> machine() {
    return listing().machine();
  }

  private Listing listing() {
    Listing known = listing;
    List<Member> members = peers.all();
    Member self = peers.self();
    if (known.members() != members || !self.equals(known.self())) {
      List<Member> all = Stream.concat(Stream.of(self), others().stream()).toList();
      listing = known = new Listing(self, members, all, FailureDomains.machinesOf(all));
    }
    return known;
  }

  private List<Member> others() {
    return peers.all().stream().filter(node -> !peers.isSelf(node.id())).toList();
  }

  /** The other nodes in the order to ask them: those that should have a thing, then the rest. */
  List<List<Member>> tiers(Collection<String> likely) {
    List<Member> others = others();
    return List.of(
        others.stream().filter(node -> likely.contains(node.id())).toList(),
        others.stream().filter(node -> !likely.contains(node.id())).toList());
  }

  <T> HolderPoll<T> poll(List<Member> nodes, HolderPoll.Question<T> question)
      throws InterruptedException {
    return new HolderPoll<>(nodes, this::of, tasks, question);
  }
}
