package io.cutcheck.previous;

import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.RunEntry;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.common.FreePorts;
import io.cutcheck.previous.coordination.Coordination;
import io.cutcheck.previous.coordination.CoordinationFlags;
import io.cutcheck.cluster.peer.HttpTransport;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.previous.store.HashedFile;
import io.cutcheck.previous.store.ReplicatedStore;
import io.cutcheck.previous.store.StoreSettings;
import io.cutcheck.testkit.Eventually;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * A real ZooKeeper server, catalog and store in this process, with no background work to race a
 * test.
 */
public record LoneStore(Coordination coordination, Catalog catalog, ReplicatedStore store)
    implements AutoCloseable {
  public static LoneStore start(Path data) throws IOException {
    int port = FreePorts.freeBlock(5);
    var flags = CoordinationFlags.parse("--keeper-port", "" + (port + 1));
    Coordination coordination = Coordination.start(flags.resolve(data, port));
    Eventually.holds("the ZooKeeper server", coordination::ready);
    var catalog = new Catalog(coordination.tree(), Clock.SYSTEM);
    catalog.open();
    var settings = new StoreSettings(1, Duration.ofDays(1), Duration.ZERO, 0);
    var store =
        new ReplicatedStore(data, settings, catalog, peers(coordination), new BackgroundTasks());
    return new LoneStore(coordination, catalog, store);
  }

  public static Peers peers(Coordination coordination) {
    return new Peers(
        coordination, new HttpTransport(Optional.empty(), coordination), new BackgroundTasks());
  }

  public String self() {
    return coordination.self().id();
  }

  /** The first half of an upload: the file is on the disk, and no record names it. */
  public Blob keep(String run, String content) throws IOException {
    return keep(store, run, content);
  }

  static Blob keep(ReplicatedStore store, String run, String content) throws IOException {
    var in = new ByteArrayInputStream(content.getBytes(StandardCharsets.UTF_8));
    try (HashedFile spool = store.scratch().spool(in, Long.MAX_VALUE)) {
      store.disk().keep(run, spool);
      return spool.blob();
    }
  }

  /** The second half. */
  public boolean record(RunEntry run, Blob trace) throws IOException {
    var record = new RunRecord(trace, List.of(self()), List.of(), 1, 1, 1, true, "", 0, 0);
    return catalog.change(run).put(record).commit();
  }

  @Override
  public void close() {
    coordination.close();
  }
}
