package io.cutcheck.cluster.store;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.cutcheck.cluster.catalog.file.FileRow;
import io.cutcheck.cluster.common.Blob;
import io.cutcheck.cluster.common.ProtocolLog;
import java.util.List;

/**
 * Asks a node to hold a file.
 *
 * @param stamp clean-up leaves the copy alone until the fence is above it
 * @param sources the nodes that have the file, or are asked to hold it too; the likeliest first
 * @param replyTo the caller's name in the {@link ProtocolLog}, if it writes one
 * @param enclosed small new files, this one first, that are all to be held. Or else none
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record Hold(
    FileName file,
    Blob blob,
    long stamp,
    List<String> sources,
    Mode mode,
    String replyTo,
    List<Enclosed> enclosed) {
  static final String PATH = "/peer/hold";

  /** What the node does about it. All but the first read a copy through, or else fetch one. */
  enum Mode {
    /** It only says whether it has the file. */
    LOOK,
    /** It fetches within the {@link RepairThrottle}. */
    PACED_REPAIR,
    REPAIR,
    /** A writer does not wait for any one node, and may have no other, so it tries in any case. */
    WRITE
  }

  /** A file that comes with the request, which saves fetching it. */
  record Enclosed(FileName file, byte[] content) {}

  /** What the node has. */
  enum Copy {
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
  record Held(Copy copy, String messageId) {}

  /** A request from this node. */
  static Hold of(FileName file, Blob blob, long stamp, List<String> sources, Mode mode) {
    return new Hold(file, blob, stamp, sources, mode, ProtocolLog.address(), List.of());
  }

  Hold with(List<Enclosed> files) {
    return new Hold(file, blob, stamp, sources, mode, replyTo, files);
  }

  List<FileName> files() {
    return enclosed.isEmpty() ? List.of(file) : enclosed.stream().map(Enclosed::file).toList();
  }

  /** It has no stamp, since no command names a copy by it. */
  static Hold look(FileRow file) {
    return of(FileName.parse(file.name()), file.blob(), 0, List.of(), Mode.LOOK);
  }
}
