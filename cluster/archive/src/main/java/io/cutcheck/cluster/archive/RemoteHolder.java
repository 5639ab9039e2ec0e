package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Another node's holder, and the endpoints by which this node is one to others. */
record RemoteHolder(Peers peers, Member node) implements Holder {
  /** Begins the error of a node whose archive has tried to store a thing. */
  static final String REFUSAL = "its archive can't take that: ";

  private static final String PUT = "/peer/archive/put";
  private static final String INVENTORY = "/peer/archive/inventory";
  private static final String REACH = "/peer/archive/reach";
  private static final String READ = "/peer/archive/read";
  private static final String PULL = "/peer/archive/pull";
  private static final String TRIM = "/peer/archive/trim";
  private static final String SNAPSHOTS = "/peer/archive/snapshots/";
  private static final Duration SILENCE = Duration.ofSeconds(5);
  private static final int SMALL_BYTES = 4 << 10;

  /** A chunk and one more block, in Base64. */
  private static final int LARGE_BYTES = 2 * (ChainWalker.CHUNK_BYTES + LogBlock.MOST_BYTES);

  record Chunk(List<byte[]> blocks) {
    static Chunk of(List<LogBlock> blocks) {
      return new Chunk(blocks.stream().map(LogBlock::encoded).toList());
    }

    List<LogBlock> decode() throws DamagedData {
      if (blocks == null || blocks.isEmpty()) {
        throw new DamagedData("a message has no block");
      }
      var decoded = new ArrayList<LogBlock>();
      for (byte[] block : blocks) {
        decoded.add(LogBlock.decode(block));
      }
      return decoded;
    }
  }

  /** Null if the block is not there. */
  record Reached(BlockId after) {}

  record ChunkRequest(long from, BlockId upTo, boolean backwards) {}

  record PullRequest(Snapshot snapshot, String source) {}

  record TrimRequest(Snapshot newer, Snapshot older) {}

  static List<PeerEndpoint> endpoints(Holder own, SnapshotFolder shelf) {
    return List.of(
        PeerEndpoint.post(
            PUT,
            call -> {
              List<LogBlock> blocks = call.json(Chunk.class, LARGE_BYTES).decode();
              return storing(own, disk -> disk.put(blocks));
            }),
        PeerEndpoint.get(INVENTORY, _ -> own.inventory()),
        PeerEndpoint.post(
            REACH,
            call -> new Reached(own.reach(call.json(BlockId.class, SMALL_BYTES)).orElse(null))),
        PeerEndpoint.post(
            READ,
            call -> {
              ChunkRequest asked = call.json(ChunkRequest.class, SMALL_BYTES);
              return Chunk.of(own.read(asked.from(), asked.upTo(), asked.backwards()));
            }),
        PeerEndpoint.post(
            PULL,
            call -> {
              PullRequest asked = call.json(PullRequest.class, SMALL_BYTES);
              return storing(own, disk -> disk.pull(asked.snapshot(), asked.source()));
            }),
        PeerEndpoint.post(
            TRIM,
            call -> {
              TrimRequest asked = call.json(TrimRequest.class, SMALL_BYTES);
              own.trim(List.of(asked.newer(), asked.older()));
              return true;
            }),
        PeerEndpoint.get(SNAPSHOTS + "{hash}", call -> download(shelf, call.name("hash"))));
  }

  private static <T> T storing(Holder own, HolderPoll.Question<T> work) throws Unavailable {
    try {
      return work.ask(own);
    } catch (IOException e) {
      throw new Unavailable(REFUSAL + e.getMessage(), e);
    }
  }

  private static PeerEndpoint.Download download(SnapshotFolder shelf, String hash)
      throws IOException {
    return shelf.list().stream()
        .filter(snapshot -> snapshot.file().hash().equals(hash))
        .findFirst()
        .map(
            snapshot -> new PeerEndpoint.Download(shelf.fileOf(snapshot), UnaryOperator.identity()))
        .orElseThrow(() -> new Unavailable("that snapshot is not here"));
  }

  @Override
  public Receipt put(List<LogBlock> blocks) throws IOException {
    return peers.post(node, PUT, Chunk.of(blocks), Receipt.class, SILENCE);
  }

  @Override
  public Inventory inventory() throws IOException {
    return peers.get(node, INVENTORY, Inventory.class, Peers.POLL_TIMEOUT);
  }

  @Override
  public Optional<BlockId> reach(BlockId id) throws IOException {
    return Optional.ofNullable(
        peers.post(node, REACH, id, Reached.class, Peers.POLL_TIMEOUT).after());
  }

  @Override
  public List<LogBlock> read(long from, BlockId upTo, boolean backwards) throws IOException {
    var request = new ChunkRequest(from, upTo, backwards);
    return peers.post(node, READ, request, Chunk.class, SILENCE).decode();
  }

  @Override
  public boolean pull(Snapshot snapshot, String source) throws IOException {
    var request = new PullRequest(snapshot, source);
    return peers.post(node, PULL, request, Boolean.class, Peers.POLL_TIMEOUT);
  }

  @Override
  public void trim(List<Snapshot> named) throws IOException {
    var request = new TrimRequest(named.getFirst(), named.getLast());
    peers.post(node, TRIM, request, Boolean.class, SILENCE);
  }

  /** The caller checks what it gets. */
  void download(Blob snapshot, Path file) throws IOException {
    try (OutputStream out = Files.newOutputStream(file)) {
      peers.download(
          node, SNAPSHOTS + snapshot.hash(), in -> Sha256.copyUnhashed(in, out, snapshot.bytes()));
    }
  }
}
