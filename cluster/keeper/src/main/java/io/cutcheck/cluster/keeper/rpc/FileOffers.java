package io.cutcheck.cluster.keeper.rpc;

import io.cutcheck.cluster.archive.SnapshotFile;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.peer.Transport;
import java.io.BufferedOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Backups on their way between nodes. Large bodies are only ever pulled. */
public final class FileOffers {
  private static final String PATH = "/peer/log/offers/";

  /** A file that nobody fetches goes when one is made after this long, or at the next start. */
  private static final Duration KEPT = Duration.ofHours(3);

  private record Offered(Path file, boolean owned, long atNanos) {}

  private final Path scratch;
  private final Peers peers;
  private final BackgroundTasks tasks;
  private final Map<Long, Offered> offered = new ConcurrentHashMap<>();

  public FileOffers(Path scratch, Peers peers, BackgroundTasks tasks) throws IOException {
    this.scratch = scratch;
    this.peers = peers;
    this.tasks = tasks;
    if (Files.isDirectory(scratch)) {
      try (Stream<Path> left = Files.list(scratch)) {
        for (Path file : left.toList()) {
          Files.delete(file);
        }
      }
    }
  }

  /** Offers what the writer writes, until it has been fetched. */
  public LogCall.Offer offer(SnapshotFile.ContentWriter writer)
      throws IOException, InterruptedException {
    for (Map.Entry<Long, Offered> old : offered.entrySet()) {
      if (old.getValue().owned() && tasks.clock().hasElapsed(KEPT, old.getValue().atNanos())) {
        withdraw(old.getKey());
      }
    }
    Path file = Files.createTempFile(Files.createDirectories(scratch), "backup", "");
    try {
      try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file))) {
        writer.write(out);
      }
      return add(file, true);
    } catch (IOException | InterruptedException | RuntimeException e) {
      Files.delete(file);
      throw e;
    }
  }

  /** Offers the caller's file, until it is withdrawn. */
  public LogCall.Offer lend(Path file) {
    return add(file, false);
  }

  private LogCall.Offer add(Path file, boolean owned) {
    long number = tasks.random().nextLong(Long.MAX_VALUE);
    offered.put(number, new Offered(file, owned, tasks.clock().nanoTime()));
    return new LogCall.Offer(peers.self().id(), number);
  }

  public void withdraw(long number) throws IOException {
    if (offered.remove(number) instanceof Offered offer && offer.owned()) {
      Files.deleteIfExists(offer.file());
    }
  }

  public <T> T fetch(LogCall.Offer offer, Transport.BodyReader<T> reader) throws IOException {
    if (peers.isSelf(offer.node())) {
      PeerEndpoint.Download own = download(offer.number());
      try (InputStream in = own.filter().apply(Files.newInputStream(own.file()))) {
        return reader.read(in);
      }
    }
    Member from =
        peers.find(offer.node()).orElseThrow(() -> new Unavailable(offer.node() + " has left"));
    return peers.download(from, PATH + offer.number(), reader);
  }

  public PeerEndpoint endpoint() {
    return PeerEndpoint.get(
        PATH + "{number}", request -> download(Long.parseLong(request.name("number"))));
  }

  private PeerEndpoint.Download download(long number) throws Unavailable {
    if (!(offered.get(number) instanceof Offered offer)) {
      throw new Unavailable("the backup is no longer on " + peers.self().id());
    }
    return new PeerEndpoint.Download(
        offer.file(),
        in ->
            new FilterInputStream(in) {
              @Override
              public void close() throws IOException {
                super.close();
                if (offer.owned()) {
                  withdraw(number);
                }
              }
            });
  }
}
