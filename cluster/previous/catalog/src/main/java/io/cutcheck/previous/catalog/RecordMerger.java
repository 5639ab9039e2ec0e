package io.cutcheck.previous.catalog;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Gives a run's record what a saved copy has and it lacks. Where both have a tag or a batch, their
 * {@link Acknowledgements} say which is the later. If they can't, the record stays as it is, unless
 * the copy may have joined a batch again, which must not pass without the run.
 *
 * @param known if an older version has written it and the copy's tokens begin there, it gets their
 *     origin, which keeps the two in order when it changes
 */
record RecordMerger(RunRecord known, RunRecord saved) {
  RecordMerger {
    if (known.acks() == null
        && saved.acks() != null
        && saved.identities().contains(known.origin())) {
      known = known.withOrigin();
      saved = saved.with(saved.acks().withOrigin(known.origin()));
    }
  }

  /**
   * Whether the copy knows of a call that the record does not. Even with the same logs it must stay
   * then, or a deletion of the record alone would take both. Only an older version, which drops the
   * tokens, leaves one run with two origins.
   */
  boolean lacksCalls() {
    return hasLaterChanges()
        || lacksAcknowledgement() && (isOrdered() || known.nonce() != saved.nonce());
  }

  /** Whether the copy has a later value of a tag, or has joined or left a batch since. */
  private boolean hasLaterChanges() {
    return !laterTags().isEmpty()
        || !laterBatches().isEmpty()
        || isOrdered()
            && known.annotations().canRecallMoreBatches()
            && !saved.annotations().leftBatches().stream().allMatch(known::hasJoined);
  }

  /** Whether the copy was acknowledged by a call of which the record knows nothing. */
  boolean lacksAcknowledgement() {
    return !known.identities().contains(saved.identity());
  }

  /** Whether the copy has pinned the same logs, and the record does not know of that. */
  boolean lacksPin() {
    return saved.trace().equals(known.trace())
        && saved.annotations().pinned()
        && !known.annotations().pinned()
        && saved.annotations().pinChanges() >= known.annotations().pinChanges();
  }

  /** Whether the copy would put the run into a batch that the record is not in. */
  boolean lacksBatch() {
    return !known.batches().containsAll(merged(0).batches());
  }

  /** Whether the copy was acknowledged later. Where tokens can't tell, the clocks do. */
  boolean lacksRenewal() {
    return isOrdered() && known.acks().recallsAll()
        ? lacksAcknowledgement()
        : saved.clock() > known.clock();
  }

  /** Whether it lacks one, and no tag or batch that the call has changed. */
  boolean lacksOnlyAcknowledgement() {
    return isOrdered()
        && lacksAcknowledgement()
        && !hasLaterChanges()
        && saved.batches().stream().allMatch(known::hasJoined)
        && known.annotations().tags().keySet().containsAll(saved.annotations().tags().keySet());
  }

  /** Retention starts anew at that time if the run joins a batch. */
  RunRecord merged(long clock) {
    RunRecord record = known;
    List<String> later = laterBatches();
    for (String batch : savedBatches()) {
      boolean isIn = saved.batches().contains(batch);
      if (later.contains(batch)
          || !record.hasJoined(batch) && (isIn || record.annotations().canRecallMoreBatches())) {
        record = isIn ? record.renewed(clock, batch) : record.without(batch);
      }
    }
    record =
        record
            .with(record.annotations().restoredFrom(saved.annotations()).withTags(laterTags()))
            .with(acknowledgements());
    for (String batch : later) {
      if (mayHaveRejoined(batch)) {
        // As a call of its own, or the copies that have left the batch would undo it.
        record =
            record
                .acknowledged(saved.lastCall())
                .acknowledged(31 * known.lastCall() + saved.lastCall())
                .uploadedAgain(clock, 0, batch, Map.of());
      }
    }
    return record;
  }

  /** Those of both. */
  Acknowledgements acknowledgements() {
    if (!lacksAcknowledgement()) {
      return known.acks();
    }
    var tokens = new ArrayList<Long>();
    if (!saved.identities().contains(known.identity())) {
      // Each has a call that the other has not seen, so a deletion of only one must not hit this.
      tokens.addAll(
          List.of(31 * known.identity() + saved.identity(), known.identity(), saved.identity()));
    }
    tokens.addAll(saved.identities());
    tokens.addAll(known.identities());
    if (known.acks() == null) {
      return new Acknowledgements(~tokens.getFirst(), tokens, null, null, null);
    }
    var times = new TreeMap<>(known.acks().times());
    times.putAll(saved.acks() == null ? Map.of() : saved.acks().times());
    Map<String, Long> joinings =
        latest(Acknowledgements::batches, batch -> isSetLater(Acknowledgements::batches, batch));
    saved.batches().stream()
        .filter(batch -> isLaterByTime(saved.joining(batch), known.joining(batch)))
        .forEach(batch -> joinings.put(batch, saved.joining(batch)));
    return new Acknowledgements(
        known.origin(),
        tokens,
        latest(Acknowledgements::tags, this::isTagSetLater),
        joinings,
        times,
        sources(),
        mergedUploads());
  }

  /** A restore may bring back a value of theirs that is replaced now, so later calls name them. */
  private List<Long> mergedUploads() {
    var all = new ArrayList<Long>();
    if (!isOrdered() && !saved.annotations().tags().isEmpty()) {
      all.add(saved.nonce());
    }
    all.addAll(saved.mergedUploads());
    all.addAll(known.mergedUploads());
    return all.stream().filter(nonce -> nonce != known.nonce()).toList();
  }

  private Map<String, TagSource> sources() {
    var all = new TreeMap<>(known.acks().sources());
    for (String key : saved.annotations().tags().keySet()) {
      if (!known.annotations().tags().containsKey(key) || isTagSetLater(key)) {
        all.compute(key, (_, _) -> isOfOneUpload(saved, key) ? null : TagSource.of(saved, key));
      }
    }
    return all;
  }

  /** Whether the two are of one first upload, and this one has not got the tag from another. */
  private boolean isOfOneUpload(RunRecord one, String key) {
    return (isOrdered() || known.nonce() == saved.nonce())
        && (one.acks() == null || !one.acks().sources().containsKey(key));
  }

  private Map<String, Long> latest(
      Function<Acknowledgements, Map<String, Long>> setters, Predicate<String> isLater) {
    var all = new TreeMap<>(setters.apply(known.acks()));
    if (saved.acks() != null) {
      var later = new TreeMap<>(setters.apply(saved.acks()));
      later.keySet().removeIf(isLater.negate());
      all.putAll(later);
    }
    return all;
  }

  private Map<String, String> laterTags() {
    var later = new TreeMap<>(saved.annotations().tags());
    later.entrySet().removeAll(known.annotations().tags().entrySet());
    later.keySet().removeIf(key -> !isTagSetLater(key));
    return later;
  }

  /** Either of two histories of the catalog may be the later one. */
  private boolean isTagSetLater(String key) {
    if (!(isOfOneUpload(known, key) && isOfOneUpload(saved, key))
        && TagSource.of(known, key) instanceof TagSource ours
        && TagSource.of(saved, key) instanceof TagSource theirs) {
      if (theirs.isKnownTo(known)) {
        return false;
      }
      if (theirs.call() != null && ours.isKnownTo(saved)) {
        return true;
      }
      var tokens = Stream.concat(known.identities().stream(), saved.identities().stream()).toList();
      if (ours.isAfter(theirs, tokens)) {
        return false;
      }
      boolean isTaken = known.acks().sources().containsKey(key);
      if (theirs.isAfter(ours, tokens)) {
        // A repeat of the record's own may have come later, on a node that knew of no loss.
        if (isTaken || !ours.repeated()) {
          return true;
        }
      } else if (theirs.call() != null
          && (isTaken || saved.acks().sources().containsKey(key) || !theirs.repeated())) {
        // An upload does not know of the runs that an earlier rebuild has merged into a lost one.
        return theirs.time() > ours.time();
      }
    }
    return isSetLater(Acknowledgements::tags, key)
        || isOrdered() && isLaterByTime(saved.acks().tags().get(key), known.acks().tags().get(key))
        || isTagOfSuccessor(key);
  }

  /**
   * Whether the copy was uploaded anew while the record was lost, and so has the later value,
   * unless the record's was set after it came back.
   */
  private boolean isTagOfSuccessor(String key) {
    if (known.acks() == null
        || !saved.follows(known)
        || !(saved.acks().tags().get(key) instanceof Long theirs)
        || known.identities().contains(theirs)) {
      return false;
    }
    Long ours = known.acks().tags().get(key);
    if (ours == null) {
      return known.origin() == known.nonce();
    }
    return saved.identities().contains(ours)
        || known.acks().times().get(ours) instanceof Long time
            && time < Instant.parse(saved.uploaded()).plusSeconds(1).toEpochMilli();
  }

  /** Those that both have joined, and that only the earlier of the two is in, or has left. */
  private List<String> laterBatches() {
    return savedBatches().stream()
        .filter(known::hasJoined)
        .filter(batch -> known.batches().contains(batch) != saved.batches().contains(batch))
        .filter(batch -> saved.batches().contains(batch) ? hasRejoined(batch) : hasLeft(batch))
        .toList();
  }

  private boolean hasRejoined(String batch) {
    return isSetLater(Acknowledgements::batches, batch)
        || isLaterByTime(saved.joining(batch), known.joining(batch))
        || mayHaveRejoined(batch);
  }

  /**
   * Across an older version's writes: the copy has left the batch as often, is in it, and has been
   * acknowledged later than the record.
   */
  private boolean mayHaveRejoined(String batch) {
    return !isOrdered()
        && saved.batches().contains(batch)
        && known.identities().contains(saved.nonce())
        && !known.identities().contains(saved.lastCall())
        && saved.annotations().timesLeft(batch) >= known.annotations().timesLeft(batch)
        && saved.clock() > known.clock();
  }

  private boolean hasLeft(String batch) {
    if (known.joining(batch) == null && saved.joining(batch) == null) {
      return known.origin() == saved.origin()
          && saved.annotations().timesLeft(batch) > known.annotations().timesLeft(batch);
    }
    return isOrdered() && isSetLater(Acknowledgements::batches, batch) || isSameJoining(batch);
  }

  /** Whether the record is in the batch by the last joining that the copy knows of. */
  boolean isSameJoining(String batch) {
    return isOrdered()
        && known.batches().contains(batch)
        && Objects.equals(known.joining(batch), saved.joining(batch));
  }

  private boolean isSetLater(Function<Acknowledgements, Map<String, Long>> setters, String key) {
    if (known.acks() == null || saved.acks() == null) {
      return false;
    }
    Long theirs = setters.apply(saved.acks()).get(key);
    Long ours = setters.apply(known.acks()).get(key);
    if (!isOrdered()) {
      return isLaterByTime(theirs, ours);
    }
    return theirs != null
        && !theirs.equals(ours)
        && (ours == null
            || saved.identities().contains(ours)
            || saved.identities().contains(known.identity())
            || !saved.acks().recallsAll() && isLaterByTime(theirs, ours));
  }

  /** For two calls of which neither record shows that it has seen the other's. */
  private boolean isLaterByTime(Long theirs, Long ours) {
    if (theirs == null || ours == null || known.identities().contains(theirs)) {
      return false;
    }
    Long theirTime = saved.acks().times().get(theirs);
    Long ourTime = known.acks().times().get(ours);
    if (theirTime != null && ourTime != null) {
      return theirTime > ourTime;
    }
    // Not all versions keep times. Then it is the copy that is too far ahead to recall the other.
    return isOrdered()
        && !theirs.equals(ours)
        && !saved.acks().recallsAll()
        && ourTime == null
        && (known.acks().recallsAll() || theirTime != null || saved.clock() > known.clock());
  }

  private boolean isOrdered() {
    return known.acks() != null && saved.acks() != null && known.origin() == saved.origin();
  }

  private List<String> savedBatches() {
    return Stream.concat(saved.batches().stream(), saved.annotations().leftBatches().stream())
        .distinct()
        .toList();
  }
}
