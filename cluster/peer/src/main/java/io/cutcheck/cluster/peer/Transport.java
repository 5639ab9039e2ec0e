package io.cutcheck.cluster.peer;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;

/** Carries one request to another node and its answer back. */
public interface Transport {
  /** Reads an answer's body. */
  interface BodyReader<T> {
    T read(InputStream in) throws IOException;
  }

  /** The peer is alive, and answered with an error. */
  final class ErrorReply extends IOException {
    private final int status;

    public ErrorReply(String message) {
      this(503, message);
    }

    public ErrorReply(int status, String message) {
      super(message);
      this.status = status;
    }

    public int status() {
      return status;
    }
  }

  /**
   * A POST, or a GET if the body is null.
   *
   * @param silence how long the peer may send nothing before the call fails
   * @throws ConnectException if the peer's port is closed, or another node answers there
   */
  <T> T exchange(Member peer, String path, byte[] body, Duration silence, BodyReader<T> reader)
      throws IOException;
}
