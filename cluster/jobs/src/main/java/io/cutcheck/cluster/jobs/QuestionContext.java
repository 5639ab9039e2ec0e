package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.query.Question;
import io.cutcheck.query.meter.SafePoint;
import java.util.function.Consumer;

/**
 * One question that a job on this node is about to decide.
 *
 * @param permit the job's claim on a core
 * @param safePoint for every thread that works on the question to call
 * @param progress takes the words that a {@code running} verdict shows
 */
public record QuestionContext(
    CheckId job,
    RunEntry run,
    Question question,
    Permit permit,
    SafePoint safePoint,
    Consumer<String> progress) {}
