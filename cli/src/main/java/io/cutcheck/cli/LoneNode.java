package io.cutcheck.cli;

import io.cutcheck.cluster.common.BackgroundTasks;
import java.net.URI;

/** A node in this process that is a whole cluster. It serves clients once it has caught up. */
record LoneNode(URI url, BackgroundTasks.Task catchUp, Runnable stop) implements AutoCloseable {
  @Override
  public void close() {
    stop.run();
  }
}
