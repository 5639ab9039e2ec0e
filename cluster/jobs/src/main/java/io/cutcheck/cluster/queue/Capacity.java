package io.cutcheck.cluster.queue;

/**
 * What a node or a worker offers.
 *
 * @param cores zero while it takes no jobs
 * @param memoryBytes what a run may take there
 * @param slow whether it is cold, short of CPU or slow to store results, and so the last choice
 */
public record Capacity(Kind kind, int cores, long memoryBytes, boolean slow) {
  /** Of equally busy machines, one of an earlier kind is given the job. */
  public enum Kind {
    WORKER,
    NODE,
    /** It leads ZooKeeper, and a job that is lost with it waits for an election. */
    LEADER
  }

  boolean isNode() {
    return kind != Kind.WORKER;
  }
}
