package io.cutcheck.cluster.zookeeper;

import io.cutcheck.previous.coordination.Coordination;
import io.cutcheck.previous.coordination.CoordinationFlags;
import java.nio.file.Path;
import java.util.Arrays;

/** A node with nothing but its coordination: the data folder, then the usual flags. */
final class BareNode {
  static final String READY = "the node is ready";

  private BareNode() {}

  public static void main(String[] arguments) throws Exception {
    var flags = CoordinationFlags.parse(Arrays.copyOfRange(arguments, 1, arguments.length));
    Coordination node = Coordination.start(flags.resolve(Path.of(arguments[0]), 1));
    ProcessHandle.current()
        .parent()
        .orElseThrow()
        .onExit()
        .thenRun(() -> Runtime.getRuntime().halt(0));
    while (!node.ready()) {
      Thread.sleep(10);
    }
    System.out.println(READY);
    Thread.currentThread().join();
  }
}
