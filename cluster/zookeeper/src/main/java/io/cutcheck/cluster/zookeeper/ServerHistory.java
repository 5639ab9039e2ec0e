package io.cutcheck.cluster.zookeeper;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Which history a disk belongs to. Zxids can't say: they start again after a rebuild, and are used
 * a second time after old folders were restored. So each leader first commits a random <b>mark</b>
 * to a znode ({@link HistoryWriter}). It is a write like any other, so ZooKeeper decides it,
 * servers of earlier versions copy it, and no crash can part it from the data.
 *
 * <p>By Zab's invariant, whoever is at or past a write that was committed in its own epoch holds
 * that write. So a disk that is past another's mark, and lacks it, is of another history.
 *
 * @param marks the latest ones, oldest first
 * @param reach the zxid up to which the disk has every mark of its history
 */
record ServerHistory(List<Mark> marks, long reach) {
  static final String PATH = "/cutcheck-history";

  private static final ObjectMapper JSON = new ObjectMapper();

  ServerHistory {
    marks = List.copyOf(marks);
  }

  /**
   * One leader's mark.
   *
   * @param zxid where its own leader committed it, or 0 if that is not known. A mark that may be
   *     part of an uncommitted tail proves nothing against a disk that lacks it.
   * @param millis the leader's time of day. It can only make servers wait for the operator.
   */
  record Mark(long id, long zxid, long millis) {}

  /** When it last had a leader, or 0 if that was one of an earlier version. */
  long lastElected() {
    return marks.isEmpty() ? 0 : marks.getLast().millis();
  }

  boolean contradicts(ServerHistory other) {
    return isMissedBy(other) || other.isMissedBy(this);
  }

  boolean sharesAMarkWith(ServerHistory other) {
    return marks.stream().anyMatch(other::has);
  }

  /** A mark stands for all before it, so only the last one that the other has passed matters. */
  private boolean isMissedBy(ServerHistory other) {
    return marks.reversed().stream()
        .filter(mark -> mark.zxid() != 0 && mark.zxid() <= other.reach)
        .limit(1)
        .anyMatch(mark -> !other.has(mark));
  }

  private boolean has(Mark wanted) {
    return marks.stream().anyMatch(mark -> mark.id() == wanted.id());
  }

  /** The znode's data, or null if there is no such znode. */
  static List<Mark> decode(byte[] data) {
    try {
      return data == null ? List.of() : List.copyOf(JSON.readValue(data, new Marks()));
    } catch (IOException e) {
      return List.of(); // Somebody wrote over it, on all disks alike. The next leader starts anew.
    }
  }

  static byte[] encode(List<Mark> marks) {
    try {
      return JSON.writeValueAsBytes(marks);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static final class Marks extends TypeReference<List<Mark>> {}
}
