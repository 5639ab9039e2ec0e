package io.cutcheck.cluster.catalog.batch;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * An upload that was meant for a batch and is not in it. The batch does not pass while it has one.
 *
 * @param name the run's, or one of the labels that {@link Rejections} makes
 * @param problem the first, with its {@code code} and {@code message}
 * @param time of day, for people only
 */
public record Rejection(String name, JsonNode problem, String time, long setAt) {}
