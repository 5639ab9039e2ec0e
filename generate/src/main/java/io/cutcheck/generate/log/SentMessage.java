package io.cutcheck.generate.log;

/** A message that has been sent: the {@code index}th of its sender's event number {@code seq}. */
public record SentMessage(int from, int seq, int index, int to, Kind kind, int value) {
  /** What a message is for, and the field that carries its value, if it has one. */
  public enum Kind {
    PAY("pay", "credits"),
    PING("ping", null),
    LEASE("lease", "term"),
    COMMIT("commit", "batch"),
    PAUSE("pause", null),
    RESUME("resume", null),
    SYNC("sync", null),
    PREPARE("prepare", "txn"),
    YES("yes", "txn"),
    NO("no", "txn"),
    COMMIT_TRANSFER("commit", "txn"),
    ABORT_TRANSFER("abort", "txn"),
    FORWARD_COMMIT("forward_commit", "txn"),
    REPLICATE_COMMIT("replicate_commit", "txn"),
    REPLICATE_ABORT("replicate_abort", "txn");

    final String word;
    final String field;

    Kind(String word, String field) {
      this.word = word;
      this.field = field;
    }
  }
}
