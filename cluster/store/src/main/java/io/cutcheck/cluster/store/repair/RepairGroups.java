package io.cutcheck.cluster.store.repair;

import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.replication.ReplicaPlacement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;

/**
 * Groups small files that have the same replicas, and would get the same next one. Repair treats a
 * group as it does one file, so that they share its calls, its commits of the disk's journal and
 * its command.
 */
public final class RepairGroups {
  static final int MOST_FILES = 128;
  public static final int MOST_BYTES = 4 << 20;
  private static final int MOST_BYTES_A_FILE = 256 << 10;

  private record Fate(List<String> replicas, Optional<Member> next) {}

  private RepairGroups() {}

  /** In the order of their first files. A large file is a group by itself. */
  static List<List<FileRow>> among(List<FileRow> rows, Peers peers) {
    var groups = new ArrayList<List<FileRow>>();
    var open = new HashMap<Fate, List<FileRow>>();
    for (FileRow row : rows) {
      if (row.blob().bytes() > MOST_BYTES_A_FILE) {
        groups.add(List.of(row));
        continue;
      }
      Fate fate = fateOf(row, peers);
      List<FileRow> group = open.get(fate);
      if (group == null || isFull(group)) {
        group = new ArrayList<>();
        open.put(fate, group);
        groups.add(group);
      }
      group.add(row);
    }
    return groups;
  }

  private static Fate fateOf(FileRow row, Peers peers) {
    List<Member> staying =
        peers.live(row.replicas()).stream()
            .filter(node -> !peers.draining().contains(node.id()))
            .toList();
    String run = FileName.parse(row.name()).run();
    return new Fate(
        row.replicas(), ReplicaPlacement.candidates(peers, run, staying).stream().findFirst());
  }

  private static boolean isFull(List<FileRow> group) {
    return group.size() == MOST_FILES
        || group.stream().mapToLong(row -> row.blob().bytes()).sum()
            > MOST_BYTES - MOST_BYTES_A_FILE;
  }
}
