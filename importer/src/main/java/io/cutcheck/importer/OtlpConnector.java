package io.cutcheck.importer;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.eclipse.jetty.http2.HTTP2Connection;
import org.eclipse.jetty.http2.server.HTTP2CServerConnectionFactory;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.internal.HttpConnection;

/**
 * A port for HTTP/1 and HTTP/2 that can tell whether anything that was sent to it has yet to reach
 * the handler. A stop would drop that unseen.
 */
final class OtlpConnector extends ServerConnector {
  private static final int LOOK_EVERY_MILLIS = 5;

  /** Far more than a sender begins before it has heard of the limit: a refusal would be unseen. */
  private static final int MOST_STREAMS = 10_000;

  /** Each has no end point until a selector has taken it up. */
  private final Map<SocketChannel, Optional<EndPoint>> accepted = new ConcurrentHashMap<>();

  OtlpConnector(Server server, HttpConfiguration http) {
    // One acceptor takes connections in the order in which they were made.
    super(server, 1, -1, new HttpConnectionFactory(http), new HTTP2CServerConnectionFactory(http));
    getConnectionFactory(HTTP2CServerConnectionFactory.class).setMaxConcurrentStreams(MOST_STREAMS);
  }

  @Override
  protected void configure(Socket socket) {
    super.configure(socket);
    accepted.keySet().removeIf(channel -> !channel.isOpen());
    accepted.put(socket.getChannel(), Optional.empty());
  }

  @Override
  protected SocketChannelEndPoint newEndPoint(
      SocketChannel channel, ManagedSelector selector, SelectionKey key) throws IOException {
    var end =
        new SocketChannelEndPoint(channel, selector, key, getScheduler()) {
          /** What a sender that has gone did send must still be read. */
          @Override
          public boolean flush(ByteBuffer... buffers) {
            try {
              return super.flush(buffers);
            } catch (IOException _) {
              Stream.of(buffers).forEach(buffer -> buffer.position(buffer.limit()));
              return true;
            }
          }
        };
    end.setIdleTimeout(getIdleTimeout());
    accepted.put(channel, Optional.of(end));
    return end;
  }

  /**
   * Waits until all that was sent before this call has been answered. Returns whether it was by the
   * deadline, which is of {@link System#nanoTime}.
   */
  boolean awaitQuiet(long deadline) throws IOException, InterruptedException {
    // Once this connection is accepted, so is every earlier one.
    try (var last = new Socket()) {
      int patience = (int) Math.max(1, (deadline - System.nanoTime()) / 1_000_000);
      last.connect(((ServerSocketChannel) getTransport()).getLocalAddress(), patience);
      while (!hasAccepted(last.getLocalSocketAddress()) || !isQuiet()) {
        if (deadline - System.nanoTime() <= 0) {
          return false;
        }
        Thread.sleep(LOOK_EVERY_MILLIS);
      }
      return true;
    }
  }

  private boolean hasAccepted(SocketAddress client) {
    return accepted.keySet().stream()
        .anyMatch(channel -> client.equals(channel.socket().getRemoteSocketAddress()));
  }

  private boolean isQuiet() {
    return accepted.entrySet().stream()
        .allMatch(
            one ->
                !one.getKey().isOpen()
                    || !hasUnread(one.getKey())
                        && one.getValue().filter(OtlpConnector::isBetweenRequests).isPresent());
  }

  private static boolean hasUnread(SocketChannel channel) {
    try {
      return !channel.socket().isInputShutdown()
          && channel.socket().getInputStream().available() > 0;
    } catch (IOException _) {
      return channel.isOpen();
    }
  }

  /** A connection asks for more bytes only once it has parsed those that it has read. */
  private static boolean isBetweenRequests(EndPoint end) {
    return end.isFillInterested()
        && switch (end.getConnection()) {
          case HttpConnection first -> first.getParser().isIdle();
          case HTTP2Connection second -> second.getSession().getStreams().isEmpty();
          case null, default -> false;
        };
  }
}
