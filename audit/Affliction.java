import java.util.concurrent.locks.LockSupport;

/**
 * An agent that is loaded into a running node, and ends a thread there or fills its heap for good.
 */
public final class Affliction {
  private static Object[] hoard;

  private Affliction() {}

  public static void agentmain(String kind) {
    Thread.ofPlatform().start("heap".equals(kind) ? Affliction::fillHeap : Affliction::fail);
  }

  private static void fail() {
    throw new InternalError("planted by the audit");
  }

  /** It swallows the error, as a library would, so only the node's watchdog can notice. */
  private static void fillHeap() {
    LockSupport.parkNanos(1_000_000_000); // The loading is answered first.
    for (int size = 1 << 16; ; ) {
      try {
        hoard = new Object[] {hoard, new long[size]};
      } catch (OutOfMemoryError e) {
        size /= 16;
        LockSupport.parkNanos(size == 0 ? 100_000_000 : 0);
      }
    }
  }
}
