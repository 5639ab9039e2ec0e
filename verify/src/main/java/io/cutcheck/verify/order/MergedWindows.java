package io.cutcheck.verify.order;

import java.util.Arrays;

/**
 * Runs of neighbouring windows, each taken as one.
 *
 * @param starts the first window of each run; they ascend from 0
 */
public record MergedWindows(Windows fine, int[] starts) implements Windows {
  @Override
  public int size() {
    return starts.length;
  }

  @Override
  public int mayReach(int process, int state) {
    int window = fine.mayReach(process, state);
    int found = Arrays.binarySearch(starts, window);
    return window == fine.size() ? size() : found >= 0 ? found : -found - 2;
  }

  @Override
  public int mustReach(int process, int state) {
    int found = Arrays.binarySearch(starts, fine.mustReach(process, state));
    return found >= 0 ? found : -found - 1;
  }
}
