package io.cutcheck.cluster.store.replication;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.ProtocolLog;
import io.cutcheck.cluster.store.FileName;
import io.cutcheck.cluster.store.repair.RepairGroups;
import java.util.List;
import java.util.stream.Stream;

/**
 * Asks a node to hold a file.
 *
 * @param stamp clean-up leaves the copy alone until the fence is above it
 * @param sources the nodes that have the file, or are asked to hold it too; the likeliest first
 * @param replyTo the caller's name in the {@link ProtocolLog}, if it writes one
 * @param enclosed small new files, this one first, that are all to be held. Or else none
 * @param alike further small files, of which the same is asked. The answer is that for the worst
 * @param owed whether acknowledged runs need it, so that it may use some of the disk's reserve
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record HoldRequest(
    FileName file,
    Blob blob,
    long stamp,
    List<String> sources,
    Mode mode,
    String replyTo,
    List<Enclosed> enclosed,
    List<Wanted> alike,
    boolean owed) {
  public static final String PATH = "/peer/hold";

  /** What the node does about it. All but the first read a copy through, or else fetch one. */
  public enum Mode {
    /** It only says whether it has the file. */
    LOOK,
    /** It fetches within the {@link RepairThrottle}. */
    PACED_REPAIR,
    REPAIR,
    /** A writer does not wait for any one node, and may have no other, so it tries in any case. */
    WRITE,
    /**
     * As a write, but the writer has other nodes, so one that is behind answers that it has none.
     */
    WRITE_UNLESS_BEHIND
  }

  /** A file that comes with the request, which saves fetching it. */
  record Enclosed(FileName file, byte[] content) {}

  /** A file that is asked for. */
  public record Wanted(FileName file, Blob blob) {}

  /** What the node has. */
  public enum Copy {
    HERE,
    ABSENT,
    /** It can't read the file now, or its volume is away. */
    IN_DOUBT
  }

  /**
   * The answer. To any request but a look, a node that does not get the file answers an error.
   *
   * @param messageId its id in the {@link ProtocolLog}, if both nodes write one
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Held(Copy copy, String messageId) {}

  /** A request from this node. */
  public static HoldRequest of(
      FileName file, Blob blob, long stamp, List<String> sources, Mode mode) {
    return new HoldRequest(
        file, blob, stamp, sources, mode, ProtocolLog.address(), List.of(), List.of(), false);
  }

  /** The same, for one file of the catalog or for {@link RepairGroups}. */
  public static HoldRequest of(List<FileRow> rows, long stamp, List<String> sources, Mode mode) {
    List<Wanted> all =
        rows.stream().map(row -> new Wanted(FileName.parse(row.name()), row.blob())).toList();
    Wanted first = all.getFirst();
    return new HoldRequest(
        first.file(),
        first.blob(),
        stamp,
        sources,
        mode,
        ProtocolLog.address(),
        List.of(),
        all.subList(1, all.size()),
        false);
  }

  /** This file and those alike. */
  List<Wanted> wanted() {
    return Stream.concat(Stream.of(new Wanted(file, blob)), alike.stream()).toList();
  }

  HoldRequest with(List<Enclosed> files, boolean isOwed) {
    return new HoldRequest(file, blob, stamp, sources, mode, replyTo, files, alike, isOwed);
  }

  List<FileName> files() {
    return enclosed.isEmpty()
        ? wanted().stream().map(Wanted::file).toList()
        : enclosed.stream().map(Enclosed::file).toList();
  }

  /** The same write, which a node that is behind may decline. */
  HoldRequest declinable() {
    return new HoldRequest(
        file, blob, stamp, sources, Mode.WRITE_UNLESS_BEHIND, replyTo, enclosed, alike, owed);
  }

  /** It has no stamp, since no command names a copy by it. */
  public static HoldRequest look(FileRow file) {
    return of(List.of(file), 0, List.of(), Mode.LOOK);
  }
}
