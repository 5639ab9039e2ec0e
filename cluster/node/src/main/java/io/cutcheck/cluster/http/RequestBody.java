package io.cutcheck.cluster.http;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.time.Duration;
import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Server;

/**
 * A request's body. A client that sends too slowly is cut off. A client's failure is thrown as an
 * {@link HttpProblem}, so that it is never taken for a failure of this node's disk. A stall may be
 * this node's own doing, by being paused or stopped, so it gets an answer that clients retry.
 */
final class RequestBody extends InputStream {
  private static final Duration GRACE = Duration.ofSeconds(60);
  private static final long LEAST_BYTES_A_SECOND = 8 << 10;

  private InputStream in;
  private final Server server;
  private long startedAtNanos;
  private long count;
  private boolean started;

  RequestBody(Request request) {
    in = Request.asInputStream(request);
    server = request.getConnectionMetaData().getConnector().getServer();
  }

  boolean started() {
    return started;
  }

  byte[] peek(int mostBytes) throws IOException {
    byte[] next = readNBytes(mostBytes);
    in = new SequenceInputStream(new ByteArrayInputStream(next), in);
    count -= next.length;
    return next;
  }

  @Override
  public int read() {
    var one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] buffer, int from, int length) {
    if (!started) {
      started = true;
      startedAtNanos = System.nanoTime();
    }
    Duration allowed = GRACE.plusSeconds(count / LEAST_BYTES_A_SECOND);
    if (System.nanoTime() - startedAtNanos > allowed.toNanos()) {
      throw new HttpProblem(503, "the body came too slowly");
    }
    try {
      int read = in.read(buffer, from, length);
      count += Math.max(0, read);
      return read;
    } catch (IOException | RuntimeException e) {
      boolean sentWrongly = e instanceof HttpException && server.isRunning();
      throw new HttpProblem(
          sentWrongly ? 400 : 503, "the body broke off after " + count + " bytes");
    }
  }

  /** Many clients read no answer until they have sent everything, and would see only a reset. */
  void drain(long mostBytes) {
    var buffer = new byte[16 << 10];
    try {
      for (long left = mostBytes, read = 0; left > 0 && read >= 0; left -= read) {
        read = read(buffer, 0, buffer.length);
      }
    } catch (HttpProblem gone) {
      // The answer is sent all the same.
    }
  }
}
