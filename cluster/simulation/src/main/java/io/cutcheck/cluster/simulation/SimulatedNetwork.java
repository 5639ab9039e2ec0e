package io.cutcheck.cluster.simulation;

import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Transport;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;

/** Carries calls between simulated nodes, with delays, cut links and lost messages. */
public final class SimulatedNetwork {
  private static final Duration RETRANSMISSION = Duration.ofSeconds(1);
  private static final int LONGEST_DELAY_MICROS = 20_000;
  private static final int PACKET_BYTES = 4096;
  private static final String NO_SUCH_CALL = "there is no such call";

  /** A request as an endpoint sees it. */
  public record Delivered(Map<String, String> values, byte[] body) implements PeerEndpoint.Request {
    @Override
    public String name(String key) {
      return values.get(key);
    }

    @Override
    public long number(String key, long otherwise) {
      return values.containsKey(key) ? Long.parseLong(values.get(key)) : otherwise;
    }

    @Override
    public <T> T json(Class<T> type, int mostBytes) throws IOException {
      return HttpJson.MAPPER.readValue(body, type);
    }
  }

  /** What it takes of two nodes to move a part of a file between them. It may wait. */
  public interface TransferCost {
    void pay(SimulatedNode from, SimulatedNode to, int bytes) throws InterruptedException;
  }

  private record Reply(InputStream body, IOException failure) {}

  private final SimulatedCluster cluster;
  private final Set<List<String>> cuts = new HashSet<>();
  private double lostMessages;
  private TransferCost transferCost = (_, _, _) -> {};

  SimulatedNetwork(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Calls in this one direction get no answer from now on. */
  public void cut(String from, String to) {
    cuts.add(List.of(from, to));
  }

  /** This share of the requests, and of the replies, is lost. */
  public void loseMessages(double share) {
    lostMessages = share;
  }

  /** Until this is called, moving files costs nothing. */
  public void chargeTransfers(TransferCost cost) {
    transferCost = cost;
  }

  public void heal() {
    cuts.clear();
    lostMessages = 0;
  }

  Transport transportOf(SimulatedNode caller) {
    return new Transport() {
      @Override
      public <T> T exchange(
          Member peer, String path, byte[] body, Duration silence, BodyReader<T> reader)
          throws IOException {
        try {
          try (InputStream in = send(caller, peer.id(), path, body, silence)) {
            return reader.read(in);
          }
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          throw new IOException("the call was interrupted", e);
        }
      }
    };
  }

  private InputStream send(
      SimulatedNode caller, String to, String path, byte[] body, Duration silence)
      throws IOException, InterruptedException {
    travel();
    var replies = new LinkedBlockingQueue<Reply>();
    // As with TCP, a request is sent again until the link is back or the caller gives up.
    for (long start = cluster.clock().nanoTime();
        cuts.contains(List.of(caller.id(), to));
        cluster.clock().sleep(RETRANSMISSION)) {
      if (cluster.clock().hasElapsed(silence, start)) {
        throw new SocketTimeoutException("no answer in " + silence);
      }
    }
    SimulatedNode callee = cluster.node(to);

    if (!caller.isKilled()) {
      if (callee == null || callee.isKilled()) {
        throw new ConnectException("connection refused");
      }
      if (isLost()) {
        throw new IOException("connection reset");
      }
      callee.tasks().once(path, () -> replies.add(answer(caller, callee, path, body, silence)));
    }
    Reply reply = cluster.clock().await(silence, replies::poll);
    if (reply == null) {
      throw new SocketTimeoutException("no answer in " + silence);
    }
    travel();
    if (callee.isKilled() || isLost()) {
      throw new IOException("connection reset");
    }
    if (reply.failure() != null) {
      throw new Transport.ErrorReply(reply.failure().getMessage());
    }
    return reply.body();
  }

  private Reply answer(
      SimulatedNode caller, SimulatedNode callee, String path, byte[] body, Duration silence) {
    try {
      for (PeerEndpoint endpoint : callee.endpoints()) {
        Optional<Map<String, String>> values = match(endpoint.pattern(), path);
        if (values.isPresent() && endpoint.method().equals(body == null ? "GET" : "POST")) {
          return new Reply(
              switch (endpoint.handler().handle(new Delivered(values.get(), body))) {
                case null -> InputStream.nullInputStream();
                case PeerEndpoint.Download download -> stream(download, callee, caller, silence);
                case byte[] bytes -> new ByteArrayInputStream(bytes);
                case Object value ->
                    new ByteArrayInputStream(HttpJson.MAPPER.writeValueAsBytes(value));
              },
              null);
        }
      }
      throw new IOException(NO_SUCH_CALL);
    } catch (IOException | InterruptedException e) {
      return new Reply(null, new IOException(e.getMessage()));
    }
  }

  /** The file moves as it is read, so its sender may die or fall silent part of the way. */
  private InputStream stream(
      PeerEndpoint.Download download, SimulatedNode from, SimulatedNode to, Duration silence)
      throws IOException {
    var file = new ByteArrayInputStream(Files.readAllBytes(download.file()));
    return new FilterInputStream(download.filter().apply(file)) {
      @Override
      public int read(byte[] buffer, int at, int length) throws IOException {
        long start = cluster.clock().nanoTime();
        int count = super.read(buffer, at, Math.min(length, PACKET_BYTES));
        try {
          transferCost.pay(from, to, Math.max(0, count));
          while (!from.isRunning()
              && !from.isKilled()
              && !cluster.clock().hasElapsed(silence, start)) {
            cluster.clock().sleep(RETRANSMISSION);
          }
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          throw new IOException("the download was interrupted", e);
        }
        if (from.isKilled()) {
          throw new IOException("connection reset");
        }
        if (cluster.clock().hasElapsed(silence, start)) {
          throw new SocketTimeoutException("no bytes in " + silence);
        }
        return count;
      }
    };
  }

  /** The values in the path and its query, if it fits an endpoint's pattern. */
  public static Optional<Map<String, String>> match(String pattern, String target) {
    String[] pathAndQuery = target.split("\\?");
    String[] wanted = pattern.split("/");
    String[] given = pathAndQuery[0].split("/");
    var values = new HashMap<String, String>();
    for (int i = 0; i < wanted.length; i++) {
      if (wanted.length != given.length
          || !wanted[i].startsWith("{") && !wanted[i].equals(given[i])) {
        return Optional.empty();
      }
      if (wanted[i].startsWith("{")) {
        values.put(wanted[i].substring(1, wanted[i].length() - 1), given[i]);
      }
    }
    Stream.of(pathAndQuery)
        .skip(1)
        .flatMap(query -> Stream.of(query.split("&")))
        .map(pair -> pair.split("="))
        .forEach(pair -> values.put(pair[0], pair[1]));
    return Optional.of(values);
  }

  private boolean isLost() {
    return cluster.random().nextDouble() < lostMessages;
  }

  private void travel() throws InterruptedException {
    cluster
        .clock()
        .sleep(Duration.ofNanos(1000L * cluster.random().nextInt(1, LONGEST_DELAY_MICROS)));
  }
}
