package io.cutcheck.cluster.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.cutcheck.cluster.catalog.MemoryRows;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Membership;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.peer.Transport;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryOneTime;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Two nodes, each with a server of its own that has the tree of 1.0. That version stored nothing
 * else by which a missing run could be noticed.
 */
class SplitTreeTest {
  private static final String RUN = OldCatalog.runPath("late");
  private static final List<Member> MEMBERS =
      Stream.of("node-0", "node-1", "node-2")
          .map(id -> new Member(id, 1, URI.create("http://" + id), "", !id.equals("node-2")))
          .toList();

  @TempDir Path first;
  @TempDir Path second;
  private final Map<Member, Migration> nodes = new ConcurrentHashMap<>();

  private interface Scenario {
    void play(Migration leader, Fixture own, Fixture other) throws Exception;
  }

  @Test
  void aTreeThatLacksAnotherServersRunIsNotUpgraded() throws Exception {
    play(
        (leader, own, _) -> {
          own.delete(RUN);
          assertThatIOException()
              .isThrownBy(() -> leader.fill(Fixture.into(new MemoryRows())))
              .withMessageContaining("servers hold different ones");
          assertThat(new TreeLock(own.catalog.tree()).isLocked()).isFalse();
        });
  }

  @Test
  void norIsOneSealedThatWasReplacedWithinTheSession() throws Exception {
    play(
        (leader, own, other) -> {
          assertThat(leader.fill(Fixture.into(new MemoryRows()))).isTrue();
          new TreeLock(own.catalog.tree()).lock(); // Which lets this session write.
          own.delete(RUN);
          other.delete(RUN);
          assertThatIOException().isThrownBy(leader::stored).withMessageContaining("has changed");
          assertThat(new TreeLock(own.catalog.tree()).isSealed()).isFalse();
        });
  }

  private void play(Scenario scenario) throws Exception {
    try (var own = new Fixture("d6bdd11-disks", first);
        var other = new Fixture("d6bdd11-disks", second);
        CuratorFramework toOwn = curatorOf(own);
        CuratorFramework toOther = curatorOf(other);
        var tasks = new BackgroundTasks()) {
      for (Fixture server : List.of(own, other)) {
        for (String stopped : server.catalog.tree().paths("/members").toList()) {
          server.delete(stopped);
        }
      }
      for (int k = 0; k < MEMBERS.size(); k++) {
        Fixture server = k == 0 ? own : other;
        nodes.put(
            MEMBERS.get(k),
            new Migration(
                server.folder.resolve("node-" + k),
                3,
                Duration.ofDays(14),
                Optional.empty(),
                k == 0 ? toOwn : toOther,
                () -> new ZooKeeper(server.address(), 60_000, _ -> {}),
                new Peers(
                    new FixedMembers(MEMBERS.get(k), MEMBERS, false), new DirectCalls(), tasks),
                tasks));
      }
      scenario.play(nodes.get(MEMBERS.getFirst()), own, other);
    }
  }

  private static CuratorFramework curatorOf(Fixture server) throws InterruptedException {
    var curator = CuratorFrameworkFactory.newClient(server.address(), new RetryOneTime(100));
    curator.start();
    curator.blockUntilConnected();
    return curator;
  }

  private record FixedMembers(Member self, List<Member> list, boolean leadsEnsemble)
      implements Membership {
    @Override
    public void onChange(Runnable listener) {
      // They never change.
    }
  }

  private final class DirectCalls implements Transport {
    @Override
    public <T> T exchange(
        Member peer, String path, byte[] body, Duration silence, BodyReader<T> reader)
        throws IOException {
      if ("/peer/knock".equals(path)) { // Beside any call that takes three seconds.
        return reader.read(InputStream.nullInputStream());
      }
      PeerEndpoint endpoint =
          nodes.get(peer).endpoints().stream()
              .filter(it -> it.pattern().equals(path))
              .findFirst()
              .orElseThrow();
      try {
        byte[] json = HttpJson.MAPPER.writeValueAsBytes(endpoint.handler().handle(null));
        return reader.read(new ByteArrayInputStream(json));
      } catch (InterruptedException e) {
        throw new IOException(e);
      }
    }
  }
}
