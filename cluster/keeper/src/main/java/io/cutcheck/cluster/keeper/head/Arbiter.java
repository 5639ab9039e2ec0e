package io.cutcheck.cluster.keeper.head;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * What the log needs of ZooKeeper: who leads, and which block is the newest. All sessions must end
 * whenever the znodes may have gone back.
 */
public interface Arbiter {
  /** Beside the operator's own ZooKeeper, so many nodes are keepers. */
  int SEATS = 3;

  Session open(Duration timeout) throws IOException, InterruptedException;

  /** The value of {@code /head}, which is empty before the first block. */
  record Versioned(byte[] value, int version) {
    public static final Versioned ABSENT = new Versioned(new byte[0], -1);
  }

  /** Its calls outlast a lost connection. They fail soon after the session has ended. */
  interface Session extends AutoCloseable {
    /** Whether it is known to have ended. */
    boolean hasEnded();

    /** The node that owns {@code /leader}. The answer may lag. */
    Optional<String> leader() throws IOException, InterruptedException;

    /** The nodes that own the keepers' seats, if the ensemble is the operator's. It may lag. */
    List<String> seated() throws IOException, InterruptedException;

    /** Returns early once an answer of those two has changed, or the session has ended. */
    void awaitChange(Duration limit) throws InterruptedException;

    /** Whether this session now owns {@code /leader}. It then does until it ends. */
    boolean lead(String node) throws IOException, InterruptedException;

    /**
     * Ends the session that owns {@code /leader}, if it is that node's, just as its timeout would.
     * So a wrong guess costs a change of leader and nothing else. It may fail in silence.
     */
    void depose(String node) throws IOException, InterruptedException;

    /** Whether this session now owns one of the seats. */
    boolean takeSeat(String node) throws IOException, InterruptedException;

    /** One write, which shows that the session was alive at some moment during the call. */
    void prove() throws IOException, InterruptedException;

    /** It is current if this session leads. */
    Versioned head() throws IOException, InterruptedException;

    /** Compare-and-set. After a failure the value may or may not have been replaced. */
    Versioned replaceHead(Versioned expected, byte[] value)
        throws IOException, InterruptedException;

    @Override
    void close();
  }
}
