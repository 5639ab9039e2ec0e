package io.cutcheck.cluster.store.disk;

import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.DurableFiles;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.ParallelCalls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ids under which this node's {@code store} has served, so that after a restore under a new id
 * it can deny a file for the replica that it was.
 */
public final class FormerNodeIds {
  private static final Logger LOG = LoggerFactory.getLogger(FormerNodeIds.class);
  private static final String PATH = "/peer/former-ids";
  private static final int MOST = 16;
  private static final int ASKED_AT_ONCE = 16;
  private static final Duration LOOK_EVERY = Duration.ofSeconds(5);
  private static final Duration BELIEVED_FOR = Duration.ofMinutes(1);

  private record Answers(Map<String, List<String>> byMember, long atNanos) {}

  private final Path file;
  private volatile List<String> former;
  private volatile Answers answers;

  /** A damaged id matches no replica, which is then waited for. */
  FormerNodeIds(Path store) {
    file = store.resolve("ids");
    former = written();
  }

  public void start(Peers peers, BackgroundTasks tasks) {
    tasks.repeat(
        "noting this store's ids",
        Duration.ofSeconds(1),
        () -> {
          // This disk may be a clone, and lacks what the original takes from now on.
          List<String> alive =
              peers.live(former).stream()
                  .filter(node -> ask(node, peers).isPresent())
                  .map(Member::id)
                  .toList();
          former = former.stream().filter(id -> !alive.contains(id) && !peers.isSelf(id)).toList();
          List<String> all =
              Stream.concat(Stream.of(peers.self().id()), former.stream()).limit(MOST).toList();
          if (!all.equals(written())) {
            // In place, since a draft would vanish under a tool that is copying the folder.
            DurableFiles.sync(Files.write(file, all));
          }
          tasks.clock().sleep(former.isEmpty() ? Duration.ofDays(1) : LOOK_EVERY);
        });
  }

  public PeerEndpoint endpoint() {
    return PeerEndpoint.get(PATH, _ -> former);
  }

  /** Whether a member has the store of that absent node. */
  public boolean hasHeir(String id, Peers peers, BackgroundTasks tasks) throws Unavailable {
    Answers known = answers;
    if (known == null || tasks.clock().hasElapsed(BELIEVED_FOR, known.atNanos)) {
      var all = new ConcurrentHashMap<String, List<String>>();
      ParallelCalls.forEach(
          tasks,
          ASKED_AT_ONCE,
          peers.all(),
          node -> ask(node, peers).ifPresent(ids -> all.put(node.id(), ids)));
      known = new Answers(all, tasks.clock().nanoTime());
      answers = known;
    }
    return known.byMember.entrySet().stream()
        .anyMatch(it -> it.getValue().contains(id) && peers.find(it.getKey()).isPresent());
  }

  private Optional<List<String>> ask(Member node, Peers peers) {
    try {
      return Optional.of(
          peers.isSelf(node.id())
              ? former
              : List.of(peers.get(node, PATH, String[].class, Peers.POLL_TIMEOUT)));
    } catch (IOException e) {
      LOG.debug("{} does not tell its former ids", node.id(), e);
      return Optional.empty();
    }
  }

  private List<String> written() {
    try {
      return Files.readAllLines(file).stream().limit(MOST).toList();
    } catch (IOException none) {
      return List.of();
    }
  }
}
