package io.cutcheck.detect.interval;

import java.util.List;

/**
 * Cuts of which every schedule passes one: those with all of the {@code after} events and none of
 * the {@code before} events, where each of the first happens before each of the second.
 */
public record Passage(List<Integer> after, List<Integer> before) {}
