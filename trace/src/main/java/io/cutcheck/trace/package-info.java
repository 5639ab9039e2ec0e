/**
 * Turns logs into an immutable, columnar partial order, or into the reasons for rejecting them.
 * {@link io.cutcheck.trace.Traces} is the way in, and {@link io.cutcheck.trace.Trace} the result.
 *
 * <p>{@code RunReader} takes a run through these stages:
 *
 * <ol>
 *   <li>Files: an {@code Archive} lists those of a folder or a tar, and {@code RunFiles} picks the
 *       logs. Each {@code LogGroup} of them is parsed by one thread.
 *   <li>Bytes: {@code LogInput} decompresses, and {@code LineBuffer} cuts chunks of whole lines.
 *   <li>Lines: {@code LineParser} knows the grammar, and teaches {@code ShapeLearner} the spellings
 *       that it meets; {@code FastLineParser} reads those fast. Both fill the group's {@code
 *       PartialTrace}.
 *   <li>Or blocks, for a column log: {@code BlockInput} cuts them, {@code BlockDecoder} knows their
 *       grammar, and {@code ColumnLogReader} adds whole columns to the same {@code PartialTrace}.
 *   <li>Links: {@code MessageLinker} matches receipts with sends.
 *   <li>Order: {@code TopologicalSort} sorts the events, or finds a cycle.
 *   <li>Columns: {@code TraceAssembler} merges the groups' variables, fields and maps.
 * </ol>
 *
 * <p>{@link io.cutcheck.trace.transcode.ToColumns} and {@link io.cutcheck.trace.transcode.ToJson}
 * turn one encoding into the other, with the same parsers and decoder.
 */
package io.cutcheck.trace;
