package io.cutcheck.cluster.migration;

/** The upgrade can't go on until somebody acts. The message says how. */
final class UpgradeRefused extends RuntimeException {
  UpgradeRefused(String message) {
    super(message);
  }

  static UpgradeRefused upgradedBefore(String store) {
    return new UpgradeRefused(
        store
            + " was upgraded before, and no archive of that catalog has answered. Start all nodes."
            + " If the archive is lost, run \"cutcheck cluster rebuild --backup FILE\"");
  }

  static UpgradeRefused unsound(String fault) {
    return new UpgradeRefused(
        "the older version's catalog is not sound: "
            + fault
            + ". Nothing was changed. Start all nodes with that version (with 2.1, if it was 1.0),"
            + " run its \"cutcheck cluster rebuild --server URL\", and upgrade again");
  }
}
