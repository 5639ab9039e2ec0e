package io.cutcheck.cluster.common;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.BitSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds free ports on loopback. */
public final class FreePorts {
  /**
   * Below the ports that the kernel hands to outgoing connections, which could take a stopped
   * node's.
   */
  private static final int FIRST = 10_000;

  private static final int END = 32_768;
  private static final int NEIGHBOURHOOD = 2_000;
  private static final int ATTEMPTS = 200;

  /** A port that was handed out looks free until its node has started, and while that is down. */
  private static final BitSet HANDED_OUT = new BitSet();

  private FreePorts() {}

  /** The first of so many free ports in a row, none of which this process has been given before. */
  public static int freeBlock(int count) throws IOException {
    return freeBlock(count, 0);
  }

  /** The same, but far from a port beside which the user may well start a second cluster. */
  public static synchronized int freeBlock(int count, int awayFrom) throws IOException {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      int first = ThreadLocalRandom.current().nextInt(FIRST, END - count);
      if (Math.abs(first - awayFrom) > NEIGHBOURHOOD
          && HANDED_OUT.get(first, first + count).isEmpty()
          && IntStream.range(first, first + count).allMatch(FreePorts::isFree)) {
        HANDED_OUT.set(first, first + count);
        return first;
      }
    }
    throw new IOException("found no " + count + " free ports in a row");
  }

  public static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
