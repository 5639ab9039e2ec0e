package io.cutcheck.cluster.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.catalog.MemoryCatalog;
import io.cutcheck.cluster.catalog.node.Join;
import io.cutcheck.cluster.catalog.node.NodeRow;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Membership;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.peer.Transport;
import io.cutcheck.cluster.simulation.RowFixtures;
import io.cutcheck.cluster.store.RunStore;
import io.cutcheck.cluster.store.StoreSettings;
import io.cutcheck.cluster.store.scratch.HashedFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The store of a cluster of one node, on a real disk, with its catalog in memory. */
public record LoneNode(MemoryCatalog catalog, RunStore store, BackgroundTasks tasks)
    implements AutoCloseable {
  public static final String ID = "lone";

  private static final Member SELF = new Member(ID, 1, URI.create("http://lone"), "", true);
  private static final List<Member> MEMBERS = List.of(SELF);

  private static final class Alone implements Membership, Transport {
    @Override
    public Member self() {
      return SELF;
    }

    @Override
    public boolean leadsEnsemble() {
      return true;
    }

    @Override
    public List<Member> list() {
      return MEMBERS;
    }

    @Override
    public void onChange(Runnable listener) {}

    @Override
    public <T> T exchange(
        Member peer, String path, byte[] body, Duration silence, BodyReader<T> reader)
        throws IOException {
      throw new Unavailable("there is no other node");
    }
  }

  public static LoneNode start(Path folder) throws IOException {
    var catalog = new MemoryCatalog();
    catalog.execute(new Join(new NodeRow(ID, 1, SELF.url(), "", true, SELF.formatLevel(), true)));
    var tasks = new BackgroundTasks();
    var alone = new Alone();
    var settings = new StoreSettings(1, Duration.ofDays(14), Duration.ofSeconds(10), 0);
    RunStore store =
        RunStore.open(
            folder, settings, Optional.empty(), catalog, new Peers(alone, alone, tasks), tasks);
    store.bind();
    return new LoneNode(catalog, store, tasks);
  }

  public RowFixtures rows() {
    return new RowFixtures(catalog);
  }

  public RunRow addRun(String name, String logs) throws IOException, InterruptedException {
    var bytes = new ByteArrayInputStream(logs.getBytes(UTF_8));
    try (HashedFile file = store.scratch().spool(bytes, logs.length())) {
      return rows().addRun(name, store.storeTrace(name, file));
    }
  }

  @Override
  public void close() {
    tasks.close();
  }
}
