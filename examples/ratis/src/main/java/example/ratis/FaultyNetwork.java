package example.ratis;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.function.CheckedFunction;

/**
 * Carries calls between the servers of one JVM. It loses some messages, and can isolate a server.
 */
final class FaultyNetwork {
  private static final double LOSS = 0.02;

  private final Map<String, ObservedServer> servers = new ConcurrentHashMap<>();
  private final Random random;
  private volatile String isolated = "";

  /**
   * A caller may be interrupted, and that must not close the files of the server that it called.
   */
  private final ExecutorService handlers = Executors.newCachedThreadPool();

  FaultyNetwork(Random random) {
    this.random = random;
  }

  void attach(ObservedServer server) {
    servers.put(server.name(), server);
  }

  ObservedServer server(String name) {
    return servers.get(name);
  }

  /** Cuts one server off from the others, and reconnects the one that was cut off before. */
  void isolate(String name) {
    isolated = name;
  }

  void heal() {
    isolated = "";
  }

  /** Makes one call, as two logged messages. Each side logs a send before it is delivered. */
  <R> R call(
      ObservedServer caller,
      String to,
      Map<String, ?> request,
      CheckedFunction<RaftServer, R, IOException> handler,
      Function<R, Map<String, ?>> describeReply)
      throws IOException {
    ObservedServer callee = servers.get(to);
    deliver(caller, callee, caller.send(to, request));
    try {
      R reply = handlers.submit(() -> handler.apply(callee.ratis())).get();
      deliver(callee, caller, callee.send(caller.name(), describeReply.apply(reply)));
      return reply;
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private void deliver(ObservedServer from, ObservedServer to, String id) throws IOException {
    if (to == null
        || isolated.equals(from.name())
        || isolated.equals(to.name())
        || random.nextDouble() < LOSS) {
      throw new IOException("the message " + id + " was lost");
    }
    to.receive(id);
  }
}
