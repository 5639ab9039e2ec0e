package io.cutcheck.cluster.common;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds free ports on loopback. */
public final class FreePorts {
  /**
   * Below the ports that the kernel hands to outgoing connections, which could take a stopped
   * node's.
   */
  private static final int FIRST = 10_000;

  /** The clusters that were recorded for the upgrade's tests have fixed ports above this. */
  private static final int END = 23_000;

  private static final int NEIGHBOURHOOD = 2_000;
  private static final int ATTEMPTS = 200;

  /**
   * A port that was handed out looks free until its node has started, and while that is down. So
   * ports are handed out in slices, and a process claims a slice for as long as it lives, against
   * itself and every other, by binding the UDP port that has the slice's first number.
   */
  private static final int SLICE = 8;

  private static final List<DatagramSocket> CLAIMS = new ArrayList<>();

  private FreePorts() {}

  /** The first of so many free ports in a row, none of which a living process has been given. */
  public static int freeBlock(int count) throws IOException {
    return freeBlock(count, 0);
  }

  /** The same, but far from a port beside which the user may well start a second cluster. */
  public static synchronized int freeBlock(int count, int awayFrom) throws IOException {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      int first = SLICE * ThreadLocalRandom.current().nextInt(FIRST / SLICE, (END - count) / SLICE);
      // A probe holds its port for a moment, so only the ports of one's own slices are probed.
      if (Math.abs(first - awayFrom) > NEIGHBOURHOOD
          && claim(first, count)
          && IntStream.range(first, first + count).allMatch(FreePorts::isFree)) {
        return first;
      }
    }
    throw new IOException("found no " + count + " free ports in a row");
  }

  private static boolean claim(int first, int count) {
    var sockets = new ArrayList<DatagramSocket>();
    try {
      for (int port = first; port < first + count; port += SLICE) {
        sockets.add(new DatagramSocket(loopback(port)));
      }
    } catch (SocketException taken) {
      sockets.forEach(DatagramSocket::close);
      return false;
    }
    CLAIMS.addAll(sockets);
    return true;
  }

  private static InetSocketAddress loopback(int port) {
    return new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port);
  }

  public static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(loopback(port));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
