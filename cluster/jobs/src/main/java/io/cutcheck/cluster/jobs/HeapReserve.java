package io.cutcheck.cluster.jobs;

import java.lang.ref.SoftReference;

/**
 * Stops a reader before it has filled the heap. The JVM's own error would strike whichever thread
 * allocates next, and the node may need that one. But first the JVM frees all that is only softly
 * held. So the other threads live on this reserve, while the reader finds it gone and gives up.
 */
final class HeapReserve {
  private static final int BYTES = 16 << 20;

  private SoftReference<byte[]> reserve = new SoftReference<>(new byte[BYTES]);

  /** To be called often, by the one thread that reads. */
  void requireRoom() {
    if (reserve.get() == null) {
      // It also goes after a long pause, and then there is room for it again.
      Runtime jvm = Runtime.getRuntime();
      if (jvm.maxMemory() - jvm.totalMemory() + jvm.freeMemory() < 4L * BYTES) {
        throw new OutOfMemoryError("the heap is nearly full");
      }
      reserve = new SoftReference<>(new byte[BYTES]);
    }
  }
}
