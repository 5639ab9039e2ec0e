package io.cutcheck.previous.http;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SelectorManager;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;

/**
 * A port that bounds the connections on which no token was shown. Each can hold a handshake, a
 * request's headers or a page for as long as it sends a byte now and then. When there are too many
 * the oldest is closed, so a newcomer always gets its chance to show a token, or to ask a probe.
 *
 * <p>Between two calls, a client's connection can hold as much. So only some are kept open.
 */
final class GuardedConnector extends ServerConnector {
  /** No connection is closed before it has had this long. Newcomers wait in the system's queue. */
  private static final Duration CHANCE = Duration.ofSeconds(1);

  private static final Duration POLL = Duration.ofMillis(5);

  /** Its end point is null until Jetty has made one. */
  private record Stranger(EndPoint endPoint, long sinceNanos) {}

  private final int mostStrangers;
  private final SequencedMap<Object, Stranger> strangers = new LinkedHashMap<>();

  /** Clients' connections that stay open between calls. Guarded by the strangers' lock. */
  private final Set<Object> kept = new HashSet<>();

  GuardedConnector(Server server, int mostStrangers, ConnectionFactory... protocols) {
    super(server, 1, 1, protocols);
    this.mostStrangers = mostStrangers;
    addEventListener(
        new SelectorManager.AcceptListener() {
          @Override
          public void onAccepting(SelectableChannel channel) {
            remember(channel, null);
          }

          @Override
          public void onAcceptFailed(SelectableChannel channel, Throwable cause) {
            forget(channel);
          }

          @Override
          public void onClosed(SelectableChannel channel) {
            forget(channel);
          }
        });
  }

  /** The request is a peer's, so its connection stays. */
  static void trust(Request request) {
    if (request.getConnectionMetaData().getConnector() instanceof GuardedConnector connector) {
      connector.forget(socketOf(request).getTransport());
    }
  }

  /**
   * The connection stays for this call, which is one of a bounded number. Unless it is among those
   * that are kept, it ends with the answer, and is a stranger's again once the result is closed.
   */
  static Closeable trustForCall(Request request, HttpCall call) {
    if (!(request.getConnectionMetaData().getConnector() instanceof GuardedConnector connector)) {
      return () -> {};
    }
    EndPoint socket = socketOf(request);
    if (connector.keep(socket)) {
      return () -> {};
    }
    call.header("Connection", "close");
    return () -> {
      connector.remember(socket.getTransport(), socket);
      if (!socket.isOpen()) {
        connector.forget(socket.getTransport());
      }
    };
  }

  private boolean keep(EndPoint socket) {
    synchronized (strangers) {
      strangers.remove(socket.getTransport());
      if (kept.size() < mostStrangers / 2 && socket.isOpen()) {
        kept.add(socket.getTransport());
      }
      return kept.contains(socket.getTransport());
    }
  }

  @Override
  public void accept(int acceptor) throws IOException {
    try {
      makeRoom();
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the server is stopping");
    }
    super.accept(acceptor);
  }

  @Override
  protected SocketChannelEndPoint newEndPoint(
      SocketChannel channel, ManagedSelector selector, SelectionKey key) throws IOException {
    SocketChannelEndPoint endPoint = super.newEndPoint(channel, selector, key);
    remember(channel, endPoint);
    return endPoint;
  }

  private void makeRoom() throws InterruptedException {
    while (isFull()) {
      if (takeOldest() instanceof EndPoint oldest) {
        oldest.close();
      } else {
        Thread.sleep(POLL);
      }
    }
  }

  private boolean isFull() {
    synchronized (strangers) {
      return strangers.size() >= mostStrangers;
    }
  }

  /** Null if none has had its chance yet. */
  private EndPoint takeOldest() {
    synchronized (strangers) {
      var oldest = strangers.firstEntry();
      return oldest == null || System.nanoTime() - oldest.getValue().sinceNanos() < CHANCE.toNanos()
          ? null
          : strangers.pollFirstEntry().getValue().endPoint();
    }
  }

  private void remember(Object channel, EndPoint endPoint) {
    synchronized (strangers) {
      strangers.putLast(channel, new Stranger(endPoint, System.nanoTime()));
    }
  }

  private void forget(Object channel) {
    synchronized (strangers) {
      strangers.remove(channel);
      kept.remove(channel);
    }
  }

  private static EndPoint socketOf(Request request) {
    EndPoint endPoint = request.getConnectionMetaData().getConnection().getEndPoint();
    return endPoint instanceof EndPoint.Wrapper tls ? tls.unwrap() : endPoint;
  }
}
