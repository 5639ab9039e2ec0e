package io.cutcheck.cluster.catalog.run;

import io.cutcheck.cluster.catalog.call.Setting;
import io.cutcheck.cluster.catalog.file.FileSlice;
import java.util.List;

/**
 * An acknowledged run.
 *
 * @param logs null while they are lost
 * @param uploaded the time of day, for people only
 * @param nonce that of the upload which made it
 * @param setAt the block of its last upload, or of the last request for a check of it
 * @param clock the cluster's, from which its age counts
 * @param reprieved whether that was moved once, for an unfinished check
 * @param tags the last value that any upload gave each. A batch has its own
 */
public record RunRow(
    String name,
    long id,
    FileSlice logs,
    RunFacts facts,
    String uploaded,
    long nonce,
    long setAt,
    long clock,
    boolean reprieved,
    Setting<Boolean> pin,
    Tags tags,
    List<String> batches) {
  public static final int MOST_BATCHES = 100;

  public RunRow {
    batches = List.copyOf(batches);
  }

  public boolean isPinned() {
    return pin.value();
  }

  public boolean isLost() {
    return logs == null;
  }

  /** Until it is, it has no verdicts, and may yet be rejected. */
  public boolean isValidated() {
    return facts.isValidated();
  }

  /**
   * Whether its uploads all wait for its validation. No client has been told of it, or is shown it.
   */
  public boolean isPending() {
    return !isValidated() && !facts.unvalidated().acknowledged();
  }

  public boolean hasRoomFor(String batch) {
    return batches.size() < MOST_BATCHES || batches.contains(batch);
  }

  /** The last block in which a client set anything of it. */
  public long lastSet() {
    return Math.max(setAt, pin.at());
  }

  public RunRow withLogs(FileSlice slice, RunFacts read) {
    return new RunRow(
        name, id, slice, read, uploaded, nonce, setAt, clock, reprieved, pin, tags, batches);
  }

  public RunRow withPin(Setting<Boolean> changed) {
    return new RunRow(
        name, id, logs, facts, uploaded, nonce, setAt, clock, reprieved, changed, tags, batches);
  }

  public RunRow withBatches(List<String> names) {
    return new RunRow(
        name, id, logs, facts, uploaded, nonce, setAt, clock, reprieved, pin, tags, names);
  }

  public RunRow uploadedAgain(long block, long now, Tags all) {
    return new RunRow(name, id, logs, facts, uploaded, nonce, block, now, false, pin, all, batches);
  }

  RunRow touchedAt(long block) {
    return new RunRow(
        name, id, logs, facts, uploaded, nonce, block, clock, reprieved, pin, tags, batches);
  }

  public RunRow reprievedAt(long now) {
    return new RunRow(name, id, logs, facts, uploaded, nonce, setAt, now, true, pin, tags, batches);
  }
}
