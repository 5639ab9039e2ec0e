package io.cutcheck.cluster.store.replication;

import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.StoreViewReader;
import io.cutcheck.cluster.store.disk.LocalReplicas;
import io.cutcheck.cluster.store.disk.StallGuard;
import io.cutcheck.cluster.store.replication.HoldRequest.Held;
import io.cutcheck.cluster.store.replication.HoldRequest.Mode;
import java.io.IOException;
import java.time.Duration;

/** Puts a {@link HoldRequest} to a node, this one included, and serves those that come here. */
public record HoldDispatcher(
    Peers peers,
    LocalReplicas disk,
    ReplicaFetcher fetcher,
    StoreViewReader views,
    StallGuard guard) {
  public static final String RELAY = "/peer/relay";

  private static final Duration LONGEST_COPY = Duration.ofMinutes(10);
  private static final Duration SECOND_TRY = Duration.ofSeconds(20);

  /** Asks a node to pass a look on to one that did not answer the caller. */
  public record Relay(String node, HoldRequest request) {}

  /** The answer to a {@link Relay}: that of the far node, or null if it failed this one too. */
  public record Relayed(Held held) {}

  public Held ask(Member node, HoldRequest request) throws IOException, InterruptedException {
    return peers.isSelf(node.id())
        ? serve(request)
        : peers.post(node, HoldRequest.PATH, request, Held.class, LONGEST_COPY);
  }

  public Relayed askThrough(Member witness, Member node, HoldRequest request) throws IOException {
    var relay = new Relay(node.id(), request);
    return peers.post(witness, RELAY, relay, Relayed.class, SECOND_TRY.multipliedBy(2));
  }

  public Held serve(HoldRequest request) throws IOException, InterruptedException {
    if (!disk.mark().isMade()) {
      views.current(null); // The folder may still be another cluster's.
    }
    if (request.mode() == Mode.WRITE || request.mode() == Mode.WRITE_UNLESS_BEHIND) {
      return fetcher.hold(request);
    }
    return guard.call(request.mode() != Mode.LOOK, () -> fetcher.hold(request));
  }

  public Relayed serve(Relay relay) {
    try {
      Member node = peers.find(relay.node()).orElseThrow(() -> new Unavailable("it has left"));
      return new Relayed(
          peers.post(node, HoldRequest.PATH, relay.request(), Held.class, SECOND_TRY));
    } catch (IOException e) {
      return new Relayed(null);
    }
  }
}
