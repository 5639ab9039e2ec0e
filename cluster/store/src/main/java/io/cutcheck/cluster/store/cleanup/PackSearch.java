package io.cutcheck.cluster.store.cleanup;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.file.FileSlice;
import io.cutcheck.cluster.catalog.run.UnplacedLogs;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.Bucket;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.Pack;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks through stray packs for {@link UnplacedLogs}. A pack of 3.0 has no index, so this tries
 * each offset at which a tar may begin. Only a hash decides.
 */
public final class PackSearch {
  private static final Logger LOG = LoggerFactory.getLogger(PackSearch.class);
  private static final int MOST_REMEMBERED = 100_000;
  private static final int TAR_BLOCK = 512;
  private static final int TAR_MAGIC_AT = 257;
  private static final byte[] TAR_MAGIC = {'u', 's', 't', 'a', 'r'};
  private static final byte[] ZSTD_START = {0x28, (byte) 0xB5, 0x2F, (byte) 0xFD};
  private static final byte[] ZSTD_END = {(byte) 0xB1, (byte) 0xEA, (byte) 0x92, (byte) 0x8F};

  /** Where the strays lie. */
  public interface Source {
    /** Empty if the file is gone. */
    Optional<byte[]> read(FileName file, Bucket.ObjectReader<byte[]> reader) throws IOException;

    /** Empty if it is gone, damaged or unreadable. */
    default Optional<byte[]> soundCopy(FileName pack) {
      try {
        return read(pack, in -> in.readNBytes(Pack.MOST_BYTES))
            .filter(content -> Sha256.of(content).hash().equals(pack.hash()));
      } catch (IOException e) {
        LOG.debug("can't read {} now", pack, e);
        return Optional.empty();
      }
    }
  }

  private final Catalog catalog;
  private final Source source;

  /** No run becomes unplaced once any is listed, so one look at a sound copy is enough. */
  private final Set<FileName> searched = new HashSet<>();

  public PackSearch(Catalog catalog, Source source) {
    this.catalog = catalog;
    this.source = source;
  }

  /** Tells the catalog what it finds, so that the next sweep brings those runs back. */
  public void through(List<FileName> strays) throws IOException {
    List<FileName> packs =
        strays.stream()
            .filter(file -> Pack.isFolder(file.run()) && !searched.contains(file))
            .toList();
    Set<Blob> wanted = packs.isEmpty() ? Set.of() : wanted();
    if (wanted.isEmpty()) {
      return;
    }
    for (FileName pack : packs) {
      if (source.soundCopy(pack).orElse(null) instanceof byte[] content) {
        List<FileSlice> found = find(pack.toString(), content, wanted);
        if (!found.isEmpty()) {
          catalog.execute(new UnplacedLogs.Locate(new Blob(pack.hash(), content.length), found));
        }
        if (searched.size() < MOST_REMEMBERED) {
          searched.add(pack);
        }
      }
    }
  }

  private Set<Blob> wanted() throws IOException {
    var wanted = new HashSet<Blob>();
    for (List<Blob> page = catalog.read(new UnplacedLogs.Packable(null));
        !page.isEmpty();
        page = catalog.read(new UnplacedLogs.Packable(page.getLast()))) {
      wanted.addAll(page);
    }
    return wanted;
  }

  static List<FileSlice> find(String file, byte[] pack, Set<Blob> wanted) {
    int[] lengths = wanted.stream().mapToInt(it -> (int) it.bytes()).distinct().sorted().toArray();
    var found = new ArrayList<FileSlice>();
    int zeros = TAR_BLOCK;
    int at = 0;
    while (at < pack.length) {
      // The oldest tars have no magic, so the end of the one before must tell.
      boolean mayBegin =
          zeros >= TAR_BLOCK && pack[at] != 0
              || has(pack, at - ZSTD_END.length, ZSTD_END)
              || has(pack, at, ZSTD_START)
              || has(pack, at + TAR_MAGIC_AT, TAR_MAGIC);
      if (mayBegin && partAt(pack, at, lengths, wanted).orElse(null) instanceof Blob part) {
        found.add(new FileSlice(file, at, part));
        at += (int) part.bytes();
        zeros = TAR_BLOCK;
      } else {
        zeros = pack[at] == 0 ? zeros + 1 : 0;
        at++;
      }
    }
    return found;
  }

  private static Optional<Blob> partAt(byte[] pack, int from, int[] lengths, Set<Blob> wanted) {
    MessageDigest digest = Sha256.newDigest();
    int hashed = 0;
    for (int next = 0; next < lengths.length && from + lengths[next] <= pack.length; next++) {
      digest.update(pack, from + hashed, lengths[next] - hashed);
      hashed = lengths[next];
      Blob part = Sha256.finish(copyOf(digest), hashed);
      if (wanted.contains(part)) {
        return Optional.of(part);
      }
    }
    return Optional.empty();
  }

  private static MessageDigest copyOf(MessageDigest digest) {
    try {
      return (MessageDigest) digest.clone();
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException("this JVM can't copy a SHA-256 digest", e);
    }
  }

  private static boolean has(byte[] pack, int at, byte[] magic) {
    return at >= 0
        && at + magic.length <= pack.length
        && Arrays.equals(pack, at, at + magic.length, magic, 0, magic.length);
  }
}
