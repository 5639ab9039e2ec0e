/**
 * Shares one node's cores and memory among the classes of work, so that no class can take the
 * uploads' share and all work can be stopped.
 *
 * <p>Work asks the {@link io.cutcheck.cluster.scheduling.Scheduler} for a {@link
 * io.cutcheck.cluster.scheduling.Permit}, waits until the permit is admitted to memory, and then
 * calls the permit's safe point every few milliseconds. That is where it waits for a core, and
 * where it learns that it must stop.
 */
package io.cutcheck.cluster.scheduling;
