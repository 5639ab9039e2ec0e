package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Every member's holder. The node's own is called directly, even while it has no session. */
record HolderDirectory(Peers peers, BackgroundTasks tasks, Supplier<Holder> own) {
  Holder of(Member node) {
    return peers.isSelf(node.id()) ? own.get() : new RemoteHolder(peers, node);
  }

  /** This node first. */
  List<Member> all() {
    return Stream.concat(Stream.of(peers.self()), others().stream()).toList();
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
