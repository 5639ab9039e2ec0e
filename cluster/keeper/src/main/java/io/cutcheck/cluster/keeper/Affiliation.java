package io.cutcheck.cluster.keeper;

import io.cutcheck.cluster.archive.Sighting;
import io.cutcheck.cluster.common.BackgroundTasks;
import io.cutcheck.cluster.common.DurableFiles;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.cluster.peer.HttpJson;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * The cluster that this node last served, and the addresses of its ZooKeeper servers. If the node
 * finds another cluster at those addresses, blank keepers have founded it in the place of the
 * first, and it must stop. At other addresses the node has only joined the wrong cluster, which
 * goes on. The file lies in {@code store}, so that a copy of that folder has it too.
 */
final class Affiliation {
  private static final Duration NOTE_EVERY = Duration.ofMillis(100);

  private record Note(long cluster, List<String> servers) {
    Note {
      servers = List.copyOf(servers); // A damaged file fails here, while it is read.
    }

    /** Damage must not make up a cluster. */
    String checksum() {
      return Sha256.of((cluster + " " + servers).getBytes(StandardCharsets.UTF_8)).hash();
    }
  }

  private record Checked(Note note, String checksum) {}

  private final Path file;
  private final List<String> servers;
  private final BooleanSupplier sameKeepers;
  private volatile Note noted = new Note(0, List.of());

  /**
   * @param ensemble ZooKeeper's connect string
   * @param sameKeepers decides for a folder without the file, such as 3.0 has left
   */
  Affiliation(Path store, String ensemble, BooleanSupplier sameKeepers) {
    this.sameKeepers = sameKeepers;
    file = store.resolve("ensemble.json");
    String[] parts = ensemble.split("/", 2);
    String root = parts.length > 1 ? "/" + parts[1] : "";
    servers = Stream.of(parts[0].split(",")).map(server -> server + root).sorted().toList();
    try {
      if (HttpJson.MAPPER.readValue(Files.readAllBytes(file), Checked.class)
              instanceof Checked found
          && found.note != null
          && found.note.checksum().equals(found.checksum)) {
        noted = found.note;
      }
    } catch (IOException none) {
      // The node is new. Or the file is damaged, and the store's mark still guards the runs.
    }
  }

  /**
   * The cluster that was at this node's ZooKeeper servers when it last ran, or zero.
   *
   * @param heard the newest position in its folder, or null
   */
  long clusterHere(Sighting heard) {
    Note last = noted;
    if (last.cluster == 0) {
      return heard != null && sameKeepers.getAsBoolean() ? heard.cluster() : 0;
    }
    return shareMost(last.servers, servers) ? last.cluster : 0;
  }

  /** A keeper may have been replaced since, or two added. */
  static <T> boolean shareMost(List<T> some, List<T> others) {
    return 2 * some.stream().filter(others::contains).count()
        > Math.max(some.size(), others.size());
  }

  void start(BackgroundTasks tasks, WatchPoller poller, HeardPosition heard) {
    tasks.repeat(
        "noting this node's cluster",
        NOTE_EVERY,
        () -> {
          var now = new Note(heard.cluster(), servers);
          if (now.cluster != 0 && !now.equals(noted)) {
            DurableFiles.createFolder(file.getParent());
            // In place, since a draft would vanish under a tool that is copying the folder.
            Files.write(file, HttpJson.MAPPER.writeValueAsBytes(new Checked(now, now.checksum())));
            DurableFiles.sync(file);
            DurableFiles.syncFolder(file.getParent());
            noted = now;
          }
          poller.await(() -> heard.cluster() != now.cluster);
        });
  }
}
