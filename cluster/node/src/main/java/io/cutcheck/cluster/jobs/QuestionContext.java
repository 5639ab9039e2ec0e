package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.CheckId;
import io.cutcheck.cluster.catalog.RunEntry;
import io.cutcheck.query.Question;
import io.cutcheck.trace.Trace;
import java.util.function.Consumer;

/**
 * One question that a job on this node is about to decide.
 *
 * @param progress takes the words that a {@code running} verdict shows
 */
public record QuestionContext(
    CheckId job, RunEntry run, Trace trace, Question question, Consumer<String> progress) {}
