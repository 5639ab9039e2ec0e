package io.cutcheck.cluster.keeper.rpc;

import io.cutcheck.cluster.archive.BlockId;
import io.cutcheck.cluster.archive.LogBlock;
import io.cutcheck.cluster.archive.LogPosition;
import io.cutcheck.cluster.catalog.Answer;
import io.cutcheck.cluster.catalog.Envelope;
import io.cutcheck.cluster.keeper.RebuildResult;
import java.time.Duration;
import java.util.List;

/**
 * A call between the nodes' parts of the log, and the messages of all such calls. A {@link
 * LogPosition} in them is null where no block is known.
 *
 * @param silence how long the caller waits for an answer
 */
public record LogCall<Q, A>(String name, Class<Q> question, Class<A> answer, Duration silence) {
  /** A handler gives up by then, so that it is the one to say why. */
  public static final Duration HANDLERS_PATIENCE = Duration.ofSeconds(6);

  private static final Duration LONG = Duration.ofSeconds(20);
  private static final Duration SHORT = Duration.ofSeconds(2);
  private static final Duration WHOLE_CATALOG = Duration.ofHours(2);

  // From any node to any keeper.
  public static final LogCall<Commands, Results> EXECUTE =
      new LogCall<>("execute", Commands.class, Results.class, LONG);
  public static final LogCall<Read, Result> READ =
      new LogCall<>("read", Read.class, Result.class, LONG);
  public static final LogCall<Poll, News> WATCH =
      new LogCall<>("watch", Poll.class, News.class, LONG);
  public static final LogCall<Caller, Blocks> NEWEST =
      new LogCall<>("newest", Caller.class, Blocks.class, LONG);
  public static final LogCall<String, Boolean> IS_SILENT =
      new LogCall<>("is-silent", String.class, Boolean.class, SHORT);
  public static final LogCall<Caller, Offer> BACKUP =
      new LogCall<>("backup", Caller.class, Offer.class, WHOLE_CATALOG);
  public static final LogCall<Repair, Repaired> ASK_REBUILD =
      new LogCall<>("ask-rebuild", Repair.class, Repaired.class, WHOLE_CATALOG);
  public static final LogCall<Init, Boolean> ASK_INIT =
      new LogCall<>("ask-init", Init.class, Boolean.class, LONG);

  // From a keeper to the leader.
  public static final LogCall<Commands, Results> PROPOSE =
      new LogCall<>("propose", Commands.class, Results.class, LONG);
  public static final LogCall<Caller, Result> BARRIER =
      new LogCall<>("barrier", Caller.class, Result.class, LONG);
  public static final LogCall<Following, Feed> FOLLOW =
      new LogCall<>("follow", Following.class, Feed.class, Duration.ofSeconds(4));
  public static final LogCall<Repair, Repaired> REBUILD =
      new LogCall<>("rebuild", Repair.class, Repaired.class, WHOLE_CATALOG);
  public static final LogCall<Init, Boolean> INIT =
      new LogCall<>("init", Init.class, Boolean.class, LONG);

  // From the leader.
  public static final LogCall<Caller, KnownPositions> KNOWN_POSITIONS =
      new LogCall<>("sightings", Caller.class, KnownPositions.class, SHORT);
  public static final LogCall<Caller, ClockReading> CLOCK =
      new LogCall<>("clock", Caller.class, ClockReading.class, SHORT);
  public static final LogCall<Caller, Long> PACE =
      new LogCall<>("pace", Caller.class, Long.class, SHORT);
  public static final LogCall<Blocks, Boolean> CONFIRM =
      new LogCall<>("confirm", Blocks.class, Boolean.class, LONG);
  public static final LogCall<Blocks, Boolean> VOUCH =
      new LogCall<>("vouch", Blocks.class, Boolean.class, LONG);
  public static final LogCall<Blocks, Boolean> LOOK =
      new LogCall<>("look", Blocks.class, Boolean.class, LONG);

  public static final LogCall<Caller, BlockId> ROWS_AT =
      new LogCall<>("rows-at", Caller.class, BlockId.class, LONG);
  public static final LogCall<Caller, LogPosition> FORCED =
      new LogCall<>("forced", Caller.class, LogPosition.class, LONG);
  public static final LogCall<Caller, Offer> ROWS =
      new LogCall<>("rows", Caller.class, Offer.class, WHOLE_CATALOG);

  /** What a caller shows: the newest position that it has heard, and the format that it reads. */
  public record Caller(LogPosition heard, int level) {}

  /**
   * @param nonce not zero, and the same in each repetition
   */
  public record Init(Caller caller, long nonce) {}

  /**
   * @param cluster the one that the sender means, or zero if it knows of none. If the leader's is
   *     another, the result has no answer, and the sender must learn of that cluster first
   */
  public record Proposal(Envelope command, long cluster) {}

  public record Commands(Caller caller, List<Proposal> proposals) {}

  /**
   * @param query null to learn only the position
   */
  public record Read(Caller caller, Envelope query, boolean afterBarrier) {}

  public record Result(LogPosition at, Answer answer) {}

  public record Results(List<Result> all) {}

  /** It ends an earlier poll of that node. */
  public record Poll(Caller caller, String node, List<WatchedPrefix> prefixes, long waitMillis) {}

  /**
   * @param changed indexes of the poll's prefixes
   */
  public record Changes(LogPosition at, List<Integer> changed) {}

  /** A poll's answer, with what nodes show of the log. */
  public record News(Changes changes, Leadership leadership) {}

  /** What the leader tells all nodes of itself and the archive. */
  public record Leadership(String leader, boolean underReplicated, List<String> holders) {}

  /** Confirmed blocks, in their order. */
  public record Feed(Blocks blocks, Leadership leadership) {}

  public record Following(Caller caller, BlockId last, boolean waits) {}

  public record Blocks(List<byte[]> encoded) {
    public static Blocks of(List<LogBlock> blocks) {
      return new Blocks(blocks.stream().map(LogBlock::encoded).toList());
    }
  }

  /**
   * What a node knows of catalogs.
   *
   * @param storeIds those of the catalogs whose runs lie on its disk
   */
  public record KnownPositions(List<LogPosition> all, List<String> storeIds) {
    public boolean remembers(long cluster) {
      return all.stream().anyMatch(it -> it.cluster() == cluster);
    }

    public boolean hasReached(LogPosition block) {
      return all.stream()
          .anyMatch(it -> it.cluster() == block.cluster() && it.position() >= block.position());
    }
  }

  /**
   * @param process tells apart the clocks of a node's processes
   * @param cutOff whether its calls to the leader go unanswered
   * @param follows whether it has the leader's blocks, and could take over at once
   */
  public record ClockReading(long process, long nanos, boolean cutOff, boolean follows) {}

  /** A file that a node has ready to be fetched. */
  public record Offer(String node, long number) {}

  /**
   * @param number tells a repetition from a new request
   * @param backup null if there is none
   * @param backupOf null if there is none
   */
  public record Repair(long number, boolean force, Offer backup, BackupOwner backupOf) {}

  /** The catalog that a backup was made of, and its last block then. */
  public record BackupOwner(LogPosition moment, String storeId) {
    public long cluster() {
      return moment.cluster();
    }
  }

  /** One of the two is null. */
  public record Repaired(RebuildResult result, String refusal) {}

  String path() {
    return "/peer/log/" + name;
  }
}
