package io.cutcheck.previous.catalog;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.cutcheck.cluster.common.Blob;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * An acknowledged run.
 *
 * @param trace the tar, as uploaded
 * @param replicas the nodes that are to keep all of the run's files
 * @param memoryBytes the size of the trace once it is read
 * @param uploaded the time of day, for people only
 * @param clock the {@link ClusterClock} at the last acknowledgement, for retention
 * @param nonce lets an uploader recognise its own record after a lost reply
 * @param acks null if an older version, which keeps none, has written the record
 */
public record RunRecord(
    Blob trace,
    @JsonProperty("holders") List<String> replicas,
    List<String> batches,
    int processes,
    int events,
    long memoryBytes,
    boolean sealed,
    String uploaded,
    long clock,
    long nonce,
    RunAnnotations annotations,
    Acknowledgements acks) {
  public RunRecord {
    annotations = annotations == null ? RunAnnotations.NONE : annotations;
    replicas = List.copyOf(replicas);
    batches = List.copyOf(batches);
  }

  public RunRecord(
      Blob trace,
      List<String> replicas,
      List<String> batches,
      int processes,
      int events,
      long memoryBytes,
      boolean sealed,
      String uploaded,
      long clock,
      long nonce) {
    this(
        trace,
        replicas,
        batches,
        processes,
        events,
        memoryBytes,
        sealed,
        uploaded,
        clock,
        nonce,
        RunAnnotations.NONE,
        Acknowledgements.FIRST);
  }

  public RunRecord with(RunAnnotations changed) {
    return new RunRecord(
        trace,
        replicas,
        batches,
        processes,
        events,
        memoryBytes,
        sealed,
        uploaded,
        clock,
        nonce,
        changed,
        acks);
  }

  public RunRecord without(String batch) {
    var rest = batches.stream().filter(name -> !name.equals(batch)).toList();
    return new RunRecord(
        trace,
        replicas,
        rest,
        processes,
        events,
        memoryBytes,
        sealed,
        uploaded,
        clock,
        nonce,
        annotations.leaving(batch, batches.contains(batch) && joining(batch) == null),
        acks);
  }

  /** The token of the last call that has put it into the batch. Null if that had none. */
  Long joining(String batch) {
    return acks == null ? null : acks.batches().get(batch);
  }

  /** Whether it is in the batch, or was until that was deleted. */
  boolean hasJoined(String batch) {
    return batches.contains(batch) || annotations.leftBatches().contains(batch);
  }

  public RunRecord withReplicas(List<String> nodes) {
    return new RunRecord(
        trace,
        nodes,
        batches,
        processes,
        events,
        memoryBytes,
        sealed,
        uploaded,
        clock,
        nonce,
        annotations,
        acks);
  }

  public RunRecord withNonce(long other) {
    return new RunRecord(
        trace,
        replicas,
        batches,
        processes,
        events,
        memoryBytes,
        sealed,
        uploaded,
        clock,
        other,
        annotations,
        acks);
  }

  RunRecord withClock(long time) {
    return new RunRecord(
        trace,
        replicas,
        batches,
        processes,
        events,
        memoryBytes,
        sealed,
        uploaded,
        time,
        nonce,
        annotations,
        acks);
  }

  /** Acknowledged once more: retention starts anew, and the batch, unless null, is joined. */
  public RunRecord renewed(long now, String batch) {
    var all = Stream.concat(batches.stream(), Stream.ofNullable(batch)).distinct().toList();
    long latest = Math.max(clock, now);
    return new RunRecord(
        trace,
        replicas,
        all,
        processes,
        events,
        memoryBytes,
        sealed,
        uploaded,
        latest,
        nonce,
        annotations,
        acks);
  }

  /** Acknowledged by one more call, for which the random token stands. */
  public RunRecord acknowledged(long token) {
    if (acks == null) {
      return withOrigin().acknowledged(token);
    }
    var tokens = Stream.concat(Stream.of(token), acks.tokens().stream()).toList();
    return withTokens(tokens);
  }

  private RunRecord withTokens(List<Long> tokens) {
    return with(
        new Acknowledgements(
            origin(),
            tokens,
            acks.tags(),
            acks.batches(),
            acks.times(),
            acks.sources(),
            acks.merged()));
  }

  /** With tokens which show that its last call came after the lost runs of those nonces. */
  RunRecord repeatedAfter(List<Long> lost) {
    if (lost.isEmpty()) {
      return this;
    }
    var tokens = new ArrayList<>(List.of(identity()));
    lost.forEach(run -> tokens.add(TagSource.tokenAfter(run, identity())));
    tokens.addAll(acks.tokens());
    return withTokens(tokens);
  }

  /**
   * Makes what an older version has written the origin of the tokens to come. The clock moves by
   * one, so that the record is not in that state again if such a version drops them.
   */
  RunRecord withOrigin() {
    return withClock(clock + 1)
        .with(new Acknowledgements(state(), List.of(state()), null, null, null));
  }

  /**
   * See {@link RunAnnotations#withPinned(boolean, int)}. If that changes what an older version has
   * written, both states become tokens, or later calls would not name the first.
   */
  public RunRecord withPinned(boolean keep, int changesElsewhere) {
    RunRecord changed = with(annotations.withPinned(keep, changesElsewhere));
    return acks != null || changed.equals(this)
        ? changed
        : changed.with(
            new Acknowledgements(state(), List.of(changed.state(), state()), null, null, null));
  }

  /** With a nonce and a token that no deletion names. */
  RunRecord reborn(RandomGenerator random) {
    // A record without tokens would forget its old nonce, which the other copies have.
    RunRecord known =
        acks == null
            ? with(new Acknowledgements(nonce, List.of(nonce, state()), null, null, null))
            : this;
    return known.acknowledged(random.nextLong()).withNonce(random.nextLong());
  }

  /**
   * {@link #renewed}, and with these tags too, by the call that was last {@link #acknowledged}.
   *
   * @param millis the time of day
   */
  public RunRecord uploadedAgain(long now, long millis, String batch, Map<String, String> tags) {
    RunRecord record = renewed(now, batch).with(annotations.withTags(tags));
    var tagged = new TreeMap<>(acks.tags());
    var joined = new TreeMap<>(acks.batches());
    tags.keySet().forEach(key -> tagged.put(key, identity()));
    joined.keySet().removeIf(name -> !hasJoined(name));
    Stream.ofNullable(batch).forEach(name -> joined.put(name, identity()));
    var times = new TreeMap<>(acks.times());
    times.put(identity(), times.values().stream().map(time -> time + 1).reduce(millis, Math::max));
    var sources = new TreeMap<>(acks.sources());
    sources.keySet().removeAll(tags.keySet());
    return record.with(
        new Acknowledgements(
            acks.origin(), acks.tokens(), tagged, joined, times, sources, acks.merged()));
  }

  /** A first upload, with tokens which show that it came after the lost runs of those nonces. */
  public RunRecord following(List<Long> lost) {
    if (lost.isEmpty()) {
      return this;
    }
    List<Long> tokens = lost.stream().map(this::tokenAfter).toList();
    var tagged = new TreeMap<String, Long>();
    annotations.tags().keySet().forEach(key -> tagged.put(key, tokens.getFirst()));
    return with(new Acknowledgements(origin(), tokens, tagged, null, null));
  }

  /** The nonces of the other first uploads that a rebuild has merged into it. */
  List<Long> mergedUploads() {
    return acks == null
        ? List.of()
        : Stream.concat(
                acks.sources().values().stream().map(TagSource::run), acks.merged().stream())
            .distinct()
            .toList();
  }

  /** Whether it was first uploaded while the other was known to be lost. */
  boolean follows(RunRecord other) {
    return acks != null
        && LongStream.of(other.nonce, ~other.nonce)
            .map(this::tokenAfter)
            .anyMatch(acks.tokens()::contains);
  }

  private long tokenAfter(long lost) {
    return TagSource.tokenAfter(lost, nonce);
  }

  /** What stands for the last call that has acknowledged the run. */
  long identity() {
    return acks == null || acks.tokens().isEmpty() ? nonce : acks.tokens().getFirst();
  }

  /** The same for all such calls that the record knows of, the latest first. */
  List<Long> identities() {
    return acks == null
        ? List.of(nonce)
        : Stream.concat(acks.tokens().stream(), Stream.of(nonce, origin())).distinct().toList();
  }

  /**
   * What a deletion must have seen to hit this copy. An older version acknowledges a run again with
   * no token, so then it is all that such a call changes.
   */
  long lastCall() {
    return acks == null ? state() : identity();
  }

  /** What a deletion of this record has seen. */
  List<Long> calls() {
    return Stream.concat(identities().stream(), Stream.of(state())).distinct().toList();
  }

  private long state() {
    var joined = new TreeSet<>(batches);
    joined.addAll(annotations.leftBatches());
    return SharedRecords.idOf(
        nonce + " " + clock + " " + annotations.pinChanges(), joined + " " + annotations.tags());
  }

  long origin() {
    if (acks == null) {
      return state();
    }
    return acks.origin() == null ? nonce : acks.origin();
  }

  RunRecord with(Acknowledgements changed) {
    return new RunRecord(
        trace,
        replicas,
        batches,
        processes,
        events,
        memoryBytes,
        sealed,
        uploaded,
        clock,
        nonce,
        annotations,
        changed);
  }
}
