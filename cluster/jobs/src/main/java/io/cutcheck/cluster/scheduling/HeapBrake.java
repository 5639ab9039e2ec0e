package io.cutcheck.cluster.scheduling;

import java.lang.ref.SoftReference;

/**
 * Stops a node's computing before it has filled the heap. The JVM's own error would strike
 * whichever thread allocates next, and the node may need that one. But first the JVM frees all that
 * is only softly held. So the other threads live on this reserve, while the workers find it gone.
 */
final class HeapBrake {
  private static final int BYTES = (int) Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 32);

  private volatile SoftReference<byte[]> reserve = new SoftReference<>(null);

  /** To be called often, by every worker. */
  void requireRoom() {
    if (reserve.get() == null) {
      renew();
    }
  }

  /** It also goes when the node is idle, and then much of what seems to be used is garbage. */
  private synchronized void renew() {
    if (reserve.get() != null) {
      return;
    }
    if (isNearlyFull()) {
      System.gc();
      if (isNearlyFull()) {
        throw new OutOfMemoryError("the heap is nearly full");
      }
    }
    reserve = new SoftReference<>(new byte[BYTES]);
  }

  private static boolean isNearlyFull() {
    Runtime jvm = Runtime.getRuntime();
    return jvm.maxMemory() - jvm.totalMemory() + jvm.freeMemory() < 4L * BYTES;
  }
}
