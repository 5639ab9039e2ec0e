package io.cutcheck.view.digest;

import java.util.List;

/**
 * What a digest knows of a run besides its verdicts.
 *
 * @param events its size, or 0 where that is not known
 * @param tags each as {@code key=value}
 */
public record RunTraits(String name, int events, List<String> tags) {
  public static RunTraits named(String name) {
    return new RunTraits(name, 0, List.of());
  }
}
