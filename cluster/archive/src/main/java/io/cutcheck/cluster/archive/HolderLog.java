package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.common.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The blocks on one node's disk. No byte is ever changed: a gap, a restart or a failed write starts
 * a new segment, so a torn tail needs no repair, and a block that lost its slot stays beside the
 * winner until both are trimmed. Hashes pick the way through.
 */
final class HolderLog {
  private static final Logger LOG = LoggerFactory.getLogger(HolderLog.class);

  private final Path folder;
  private final RandomGenerator random;
  private final ReentrantLock writing = new ReentrantLock();

  /** Only what has been synced. Replaced as a whole, so that readers never wait for a sync. */
  private volatile List<BlockRange> stretches = List.of();

  /** By segment, what follows its last sound block. */
  private final Map<Path, Holder.Damage> damage = new ConcurrentSkipListMap<>();

  /** The stretch that new blocks may extend, or null. */
  private BlockRange tail;

  HolderLog(Path folder, RandomGenerator random) throws IOException {
    this.folder = folder;
    this.random = random;
    rescanAll();
    if (!stretches.isEmpty()) {
      DurableFiles.syncFolder(folder);
    }
  }

  List<BlockRange> stretches() {
    return stretches;
  }

  /** Damage counts until a leader has given this disk a block for that slot, or a later one. */
  List<Holder.Damage> damageAtEnds() {
    return damage.values().stream()
        .filter(it -> it.first() > newest(it.cluster()).map(BlockId::position).orElse(0L))
        .toList();
  }

  Optional<BlockId> newest(long cluster) {
    return stretches.stream()
        .map(BlockRange::last)
        .filter(last -> last.cluster() == cluster)
        .max(Comparator.comparingLong(BlockId::position));
  }

  /**
   * Syncs those of a leader's blocks that are later than all here. That is the whole rule of
   * refusal: a second block for a slot is never taken, nor one for a slot that was trimmed.
   *
   * @return the newest block here afterwards
   */
  BlockId append(List<LogBlock> blocks) throws IOException {
    long cluster = blocks.getLast().id().cluster();
    writing.lock();
    try {
      long reached = newest(cluster).map(BlockId::position).orElse(0L);
      var chain = new ArrayList<LogBlock>();
      for (LogBlock block : blocks) {
        if (block.id().cluster() == cluster && block.position() > reached) {
          if (!chain.isEmpty() && !chain.getLast().id().equals(block.previous())) {
            chain.clear();
          }
          chain.add(block);
          reached = block.position();
        }
      }
      if (!chain.isEmpty()) {
        extend(chain);
      }
      return newest(cluster).orElseThrow();
    } finally {
      writing.unlock();
    }
  }

  private void extend(List<LogBlock> chain) throws IOException {
    BlockRange old = tail;
    tail = null;
    boolean fits =
        old != null
            && old.last().equals(chain.getFirst().previous())
            && old.end() < LogSegments.FULL_BYTES;
    BlockRange written;
    try {
      written = fits ? LogSegments.append(old, chain) : newSegment(chain);
    } catch (NoSuchFileException removed) {
      rescanAll();
      throw removed;
    }
    replace(written.file(), List.of(written));
    tail = written;
  }

  /** Adds an unbroken chain that fills a gap. */
  void insert(List<LogBlock> chain) throws IOException {
    BlockRange written = newSegment(chain);
    writing.lock();
    try {
      replace(written.file(), List.of(written));
    } finally {
      writing.unlock();
    }
  }

  private BlockRange newSegment(List<LogBlock> chain) throws IOException {
    BlockId after = chain.getFirst().previous();
    DurableFiles.createFolder(folder);
    Path file = Files.createFile(folder.resolve(LogSegments.name(after, random.nextLong())));
    try {
      BlockRange written = LogSegments.append(BlockRange.empty(file, after, 0), chain);
      DurableFiles.syncFolder(folder);
      return written;
    } catch (IOException e) {
      Files.deleteIfExists(file);
      throw e;
    }
  }

  /** Damage that it meets is taken out of the index, so that it is fetched again. */
  List<LogBlock> read(BlockRange stretch, long from, long to) throws IOException {
    try {
      return LogSegments.read(stretch, from, to);
    } catch (IOException e) {
      rescan(stretch.file());
      throw e;
    }
  }

  private void rescanAll() throws IOException {
    for (Path file : files()) {
      rescan(file);
    }
  }

  /** Reads a file again, and forgets whatever in it is no longer sound. */
  void rescan(Path file) throws IOException {
    writing.lock();
    try {
      List<BlockRange> sound = List.of();
      Optional<Holder.Damage> rest = Optional.empty();
      try {
        sound = LogSegments.scan(file, syncedBytes(file));
        rest = LogSegments.damageAfter(file, sound);
        if (sound.size() != 1 || sound.getFirst().end() != Files.size(file)) {
          LOG.info("{} has a torn or damaged part; what is needed is fetched again", file);
        }
      } catch (NoSuchFileException e) {
        LOG.debug("{} has gone", file);
        boolean wasTrimmed =
            !damage.containsKey(file) && stretches.stream().noneMatch(it -> it.file().equals(file));
        rest = wasTrimmed ? Optional.empty() : Optional.of(LogSegments.wholeOf(file));
      } catch (IOException e) {
        if (Thread.currentThread().isInterrupted()) {
          throw e;
        }
        LOG.warn("{} can't be read, and is fetched again: {}", file, e.toString());
        rest = Optional.of(LogSegments.wholeOf(file));
      }
      rest.ifPresentOrElse(found -> damage.put(file, found), () -> damage.remove(file));
      replace(file, sound);
      if (tail != null && tail.file().equals(file)) {
        tail = null;
      }
    } finally {
      writing.unlock();
    }
  }

  /** The segments on the disk, and those that should be. */
  List<Path> files() throws IOException {
    return Stream.concat(
            DurableFiles.list(folder).stream().filter(LogSegments::isSegment),
            stretches.stream().map(BlockRange::file))
        .distinct()
        .toList();
  }

  /** Removes the segments that end by this block. The newest stays, to refuse earlier slots. */
  void trim(BlockId base) throws IOException {
    for (Path file : files()) {
      writing.lock();
      try {
        long kept = Math.min(base.position() + 1, newest(base.cluster()).orElse(base).position());
        if (LogSegments.startsBy(file, base)
            && stretches.stream()
                .noneMatch(each -> each.file().equals(file) && each.last().position() >= kept)) {
          replace(file, List.of());
          damage.remove(file);
          Files.deleteIfExists(file);
        }
      } finally {
        writing.unlock();
      }
    }
  }

  private int syncedBytes(Path file) {
    return stretches.stream()
        .filter(it -> it.file().equals(file))
        .mapToInt(BlockRange::end)
        .max()
        .orElse(0);
  }

  private void replace(Path file, List<BlockRange> found) {
    stretches =
        Stream.concat(stretches.stream().filter(old -> !old.file().equals(file)), found.stream())
            .toList();
  }
}
