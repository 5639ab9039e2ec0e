package io.cutcheck.cluster.peer;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.function.UnaryOperator;

/**
 * A call that this node answers for other nodes, whatever the {@link Transport}.
 *
 * @param pattern a path under {@code /peer/}, in which {@code {key}} stands for one segment
 */
public record PeerEndpoint(String method, String pattern, Handler handler) {
  /** What the caller sent. */
  public interface Request {
    /** The path's segment at {@code {key}}. */
    String name(String key);

    /** A whole number from the query string. */
    long number(String key, long otherwise);

    <T> T json(Class<T> type, int mostBytes) throws IOException;
  }

  /**
   * Returns null for no content, a {@link Download} for a file's bytes, an array for those bytes,
   * or else a value for JSON.
   */
  public interface Handler {
    Object handle(Request request) throws IOException, InterruptedException;
  }

  /** A file to send, which is read through the filter. */
  public record Download(Path file, UnaryOperator<InputStream> filter) {}

  public static PeerEndpoint get(String pattern, Handler handler) {
    return new PeerEndpoint("GET", pattern, handler);
  }

  public static PeerEndpoint post(String pattern, Handler handler) {
    return new PeerEndpoint("POST", pattern, handler);
  }
}
