package io.cutcheck.log;

import java.util.List;

/** An event as it is written. Values are Long, Boolean, String, or maps of those and of null. */
final class LoggedEvent {
  /** A message that it sends. */
  static final class Send {
    final String id;
    final String to;

    /** Each field's name, and then its value. */
    final Object[] fields;

    Send(String id, String to, Object[] fields) {
      this.id = id;
      this.to = to;
      this.fields = fields;
    }
  }

  long number;
  long time;
  String label;
  List<String> receipts = List.of();
  List<String> duplicates = List.of();

  /** Each variable's name, and then its value or patch. */
  Object[] changes;

  List<Send> sends;

  boolean doesNothing() {
    return label == null
        && receipts.isEmpty()
        && duplicates.isEmpty()
        && changes.length == 0
        && sends.isEmpty();
  }
}
