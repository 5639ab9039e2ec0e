package io.cutcheck.cluster.night;

import java.time.Duration;
import java.time.Instant;

/**
 * When, how fast and to which servers one machine sends its share of a night.
 *
 * @param start no upload begins before this
 * @param runsASecond for the whole night; 0 to send each run as soon as another has finished
 * @param mostOpen how many runs may be between upload and last verdict; 0 to go by the cluster
 * @param skew the part of the uploads that goes to the first server; 0 to spread them evenly
 * @param timeout how long one run is waited for
 */
public record UploadPacing(
    Instant start, double runsASecond, int mostOpen, double skew, Duration timeout) {
  public UploadPacing {
    if (!(runsASecond >= 0 && mostOpen >= 0 && skew >= 0 && skew <= 1 && timeout.isPositive())) {
      throw new IllegalArgumentException(
          "a rate, a number of runs and a timeout can't be negative, and a skew is from 0 to 1");
    }
  }
}
