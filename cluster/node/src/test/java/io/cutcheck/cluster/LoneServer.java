package io.cutcheck.cluster;

import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.FreePorts;
import io.cutcheck.cluster.coordination.Coordination;
import io.cutcheck.cluster.coordination.CoordinationFlags;
import io.cutcheck.cluster.peer.HttpTransport;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.testkit.Eventually;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** A real ZooKeeper server in this process, whose node is the first member. */
public record LoneServer(Coordination coordination) implements AutoCloseable {
  public static LoneServer start(Path data) throws IOException {
    int port = FreePorts.freeBlock(5);
    var flags = CoordinationFlags.parse("--keeper-port", "" + (port + 1));
    Coordination coordination = Coordination.start(flags.resolve(data, port));
    Eventually.holds("the ZooKeeper server", coordination::ready);
    return new LoneServer(coordination);
  }

  public static Peers peers(Coordination coordination) {
    return new Peers(
        coordination, new HttpTransport(Optional.empty(), coordination), new BackgroundTasks());
  }

  @Override
  public void close() {
    coordination.close();
  }
}
