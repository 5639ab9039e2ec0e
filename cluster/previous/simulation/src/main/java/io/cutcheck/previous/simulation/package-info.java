/**
 * Deterministic simulation, for tests. The cluster's own blocking code runs on virtual threads that
 * one seeded scheduler steps through, against a simulated clock, network and ZooKeeper. Time
 * advances only when every thread waits, so minutes of a cluster's life take milliseconds, and a
 * seed repeats a history.
 *
 * <p>{@link io.cutcheck.previous.simulation.SimulatedCluster} is the entry point. Code under test
 * must take its time, threads and random numbers from {@code BackgroundTasks}, and should not wait
 * while it holds a monitor.
 */
package io.cutcheck.previous.simulation;
