package io.cutcheck.cluster.http;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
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
 */
final class GuardedConnector extends ServerConnector {
  /** No connection is closed before it has had this long. Newcomers wait in the system's queue. */
  private static final Duration CHANCE = Duration.ofSeconds(1);

  private static final Duration POLL = Duration.ofMillis(5);

  /** Its end point is null until Jetty has made one. */
  private record Stranger(EndPoint endPoint, long sinceNanos) {}

  private final int mostStrangers;
  private final SequencedMap<Object, Stranger> strangers = new LinkedHashMap<>();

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

  /** The request has shown a token, so its connection stays. */
  static void trust(Request request) {
    if (request.getConnectionMetaData().getConnector() instanceof GuardedConnector connector) {
      connector.forget(socketOf(request).getTransport());
    }
  }

  /** Its connection counts as a stranger's again. */
  static void distrust(Request request) {
    if (request.getConnectionMetaData().getConnector() instanceof GuardedConnector connector) {
      EndPoint socket = socketOf(request);
      connector.remember(socket.getTransport(), socket);
      if (!socket.isOpen()) {
        connector.forget(socket.getTransport());
      }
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
    }
  }

  private static EndPoint socketOf(Request request) {
    EndPoint endPoint = request.getConnectionMetaData().getConnection().getEndPoint();
    return endPoint instanceof EndPoint.Wrapper tls ? tls.unwrap() : endPoint;
  }
}
