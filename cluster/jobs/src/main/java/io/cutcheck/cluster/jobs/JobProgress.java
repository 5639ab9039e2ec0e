package io.cutcheck.cluster.jobs;

/**
 * What a job is doing, for a {@code running} verdict to show.
 *
 * @param question its place in the suite, or -1 if the text is about them all
 */
public record JobProgress(int question, String text) {
  public static final JobProgress QUEUED = new JobProgress(-1, "queued");
}
