package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.archive.Sighting;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;

/**
 * Tells keepers that have lost their folders that there was a cluster. The nodes that know take
 * seconds to join a ZooKeeper that has gone back, and meanwhile blank keepers would look like a new
 * cluster. So a node that gets no answer shows its position at the keepers' last addresses.
 */
final class Reminders {
  /** For so long a blank leader listens before it answers. */
  static final Duration LISTENING = Duration.ofMillis(600);

  private static final Duration EVERY = Duration.ofMillis(200);
  private static final Duration LONGER_A_MEMBER = Duration.ofMillis(200);
  private static final int EAGER = 16;
  private static final String PATH = PeerEndpoint.ACROSS_CLUSTERS + "reminder/";
  private static final int MOST_TERMS = 64;

  private record Addresses(List<Member> keepers, int members) {
    Addresses {
      // A damaged file fails here, while it is read.
      for (Member keeper : keepers) {
        if (keeper.id() == null || keeper.url() == null || keeper.url().getAuthority() == null) {
          throw new IllegalArgumentException("not a keeper's address: " + keeper);
        }
      }
    }
  }

  private final Path file;
  private final Peers peers;
  private final BackgroundTasks tasks;
  private final List<URI> keepersAtStart;
  private final Set<String> underWay = ConcurrentHashMap.newKeySet();

  /** The highest of each term. */
  private final Map<Long, Sighting> received = new LinkedHashMap<>();

  private Addresses known = new Addresses(List.of(), 0);

  Reminders(Path file, Peers peers, BackgroundTasks tasks) {
    this.file = file;
    this.peers = peers;
    this.tasks = tasks;
    try {
      known = HttpJson.MAPPER.readValue(Files.readAllBytes(file), Addresses.class);
    } catch (IOException none) {
      // The node is new, or has lost what only spares time.
    }
    keepersAtStart = known.keepers().stream().map(Member::url).toList();
  }

  void start(KeeperList keepers, WatchPoller poller, HeardPosition heard) {
    int lot = tasks.random().nextInt();
    tasks.repeat(
        "reminding the keepers",
        EVERY,
        () -> {
          Sighting newest = heard.caller().heard();
          if (poller.isAnswered()) {
            List<Member> members = peers.all();
            remember(keepers.nodes().stream().flatMap(node -> peers.find(node).stream()).toList());
            poller.await(() -> !poller.isAnswered() || members != peers.all());
          } else if (newest != null) {
            int crowd = Math.max(known.members(), peers.all().size());
            // Of a large cluster, a few do it at once, and the rest in case those are gone.
            if (crowd > 3 * EAGER && Math.floorMod(lot, crowd) >= EAGER) {
              tasks.clock().sleep(LONGER_A_MEMBER.multipliedBy(tasks.random().nextInt(crowd)));
            }
            if (!poller.isAnswered()) {
              known.keepers().forEach(keeper -> remind(keeper, newest));
            }
          }
        });
  }

  /** Whether most of these keepers are where this node had last seen its own, before it started. */
  boolean wereItsKeepers(KeeperList keepers) {
    return Affiliation.shareMost(
        keepersAtStart,
        keepers.nodes().stream()
            .flatMap(node -> peers.find(node).stream())
            .map(Member::url)
            .toList());
  }

  /** A keeper that is away is forgotten only once as many are back. */
  private void remember(List<Member> keepers) throws IOException {
    List<Member> places = keepers.stream().map(keeper -> keeper.inSession(0)).toList();
    if (places.size() >= known.keepers().size() && !places.equals(known.keepers())) {
      known = new Addresses(places, peers.all().size());
      Files.createDirectories(file.getParent());
      Files.write(file, HttpJson.MAPPER.writeValueAsBytes(known));
    }
  }

  private void remind(Member keeper, Sighting heard) {
    String path = PATH + "%x/%x/%x".formatted(heard.cluster(), heard.position(), heard.open());
    if (!peers.isSelf(keeper.id()) && underWay.add(keeper.id())) {
      tasks.once(
          "a reminder",
          () -> {
            try {
              peers.salvage(keeper, path, _ -> null);
            } finally {
              underWay.remove(keeper.id());
            }
          });
    }
  }

  PeerEndpoint endpoint() {
    return PeerEndpoint.get(
        PATH + "{cluster}/{position}/{open}",
        call -> {
          ToLongFunction<String> hex = key -> Long.parseUnsignedLong(call.name(key), 16);
          receive(
              new Sighting(
                  hex.applyAsLong("cluster"),
                  hex.applyAsLong("position"),
                  hex.applyAsLong("open")));
          return null;
        });
  }

  private synchronized void receive(Sighting heard) {
    received.merge(heard.open(), heard, (a, b) -> a.position() > b.position() ? a : b);
    if (received.size() > MOST_TERMS) {
      received.remove(received.keySet().iterator().next());
    }
  }

  synchronized List<Sighting> received() {
    return List.copyOf(received.values());
  }
}
