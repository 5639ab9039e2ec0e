package io.cutcheck.cluster.simulation;

import io.cutcheck.cluster.catalog.MemoryCatalog;

/** Stands in for the keepers: one catalog that all nodes share, and the faults of calls to it. */
public final class SimulatedKeepers {
  private final MemoryCatalog catalog = new MemoryCatalog();
  private double lostAnswers;
  private double lateCommands;

  SimulatedKeepers() {}

  /** The catalog itself, without delays or faults. */
  public MemoryCatalog catalog() {
    return catalog;
  }

  /** This share of the commands is carried out, and then fails or is carried out again. */
  public void loseAnswers(double share) {
    lostAnswers = share;
  }

  /** This share of the commands fails, and is carried out up to half a minute later. */
  public void delayCommands(double share) {
    lateCommands = share;
  }

  public void heal() {
    lostAnswers = 0;
    lateCommands = 0;
  }

  double lostAnswers() {
    return lostAnswers;
  }

  double lateCommands() {
    return lateCommands;
  }
}
