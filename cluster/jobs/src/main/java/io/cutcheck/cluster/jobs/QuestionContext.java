package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.check.CheckId;
import io.cutcheck.cluster.catalog.run.RunRow;
import io.cutcheck.cluster.scheduling.Permit;
import io.cutcheck.query.Question;
import io.cutcheck.query.meter.SafePoint;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * One question that a job on this node is about to decide.
 *
 * @param permit the job's claim on a core
 * @param safePoint for every thread that works on the question to call
 * @param progress takes the words that a {@code running} verdict shows
 * @param searching for a search to set while it is under way
 */
public record QuestionContext(
    CheckId job,
    RunRow run,
    Question question,
    Permit permit,
    SafePoint safePoint,
    Consumer<String> progress,
    AtomicBoolean searching) {}
