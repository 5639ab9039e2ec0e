package io.cutcheck.cluster.zookeeper;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;

/**
 * Where a server listens: on {@link #PORTS} ports in a row, of which ZooKeeper's clients use the
 * first.
 */
public record ServerAddress(String host, int port) {
  public static final int DEFAULT_PORT = 7181;
  public static final int PORTS = 4;

  public ServerAddress {
    host = host.contains(":") && !host.startsWith("[") ? "[" + host + "]" : host;
    if (host.isBlank() || port < 1 || port + PORTS > 65536) {
      throw new IllegalArgumentException(
          "\"" + host + ":" + port + "\" is no ZooKeeper server's address");
    }
  }

  /** Reads HOST or HOST:PORT. */
  public static ServerAddress parse(String text, int defaultPort) {
    int colon = text.lastIndexOf(':');
    return colon < 0 || text.endsWith("]")
        ? new ServerAddress(text, defaultPort)
        : new ServerAddress(text.substring(0, colon), Integer.parseInt(text.substring(colon + 1)));
  }

  /** Whether a connection to the host would arrive at the interface that this node binds. */
  public boolean reaches(InetAddress bound) {
    try {
      InetAddress address = InetAddress.getByName(host);
      return bound.isAnyLocalAddress()
          ? address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null
          : address.equals(bound);
    } catch (IOException e) {
      return false; // Another machine, whose name is not known yet.
    }
  }

  public int quorumPort() {
    return port + 1;
  }

  public int electionPort() {
    return port + 2;
  }

  public int statusPort() {
    return port + 3;
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
