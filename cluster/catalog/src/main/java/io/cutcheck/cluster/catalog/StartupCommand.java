package io.cutcheck.cluster.catalog;

/**
 * A command by which a starting node tells of itself. It is carried out even while the cluster
 * acknowledges nothing for lack of a second machine or zone, since it is no client's call, and the
 * node must serve the drain that ends this.
 */
public interface StartupCommand<R> extends Command<R> {}
