package io.cutcheck.trace.json;

import io.cutcheck.trace.BadLogException;
import io.cutcheck.trace.text.JsonString;
import io.cutcheck.trace.text.StringTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The keys of a line and of a message. A set of them is a bit mask. */
enum LogKey {
  INIT,
  END,
  SEQ,
  RECV,
  RECV_AGAIN,
  SEND,
  SET,
  LABEL,
  TS,
  META,
  ID,
  TO,
  DATA;

  static final int OF_LINE = ID.bit() - 1;
  static final int OF_MESSAGE = ID.bit() | TO.bit() | DATA.bit();

  private static final List<LogKey> ALL = List.of(values());
  private static final StringTable NAMES = StringTable.of(names(OF_LINE | OF_MESSAGE));

  /** Refuses a key that is not allowed, or is seen already. */
  static LogKey of(JsonString name, int allowed, int seen) {
    int number = NAMES.find(name);
    if (number == StringTable.ABSENT || (allowed & 1 << number) == 0) {
      throw BadLogException.malformed(
          "unknown key "
              + name.quoted()
              + "; the keys here are "
              + String.join(", ", names(allowed)));
    }
    if ((seen & 1 << number) != 0) {
      throw BadLogException.repeatedKey(name.toString());
    }
    return ALL.get(number);
  }

  private static List<String> names(int keys) {
    var names = new ArrayList<String>();
    for (LogKey key : ALL) {
      if (key.isIn(keys)) {
        names.add(key.toString());
      }
    }
    return names;
  }

  int bit() {
    return 1 << ordinal();
  }

  boolean isIn(int keys) {
    return (keys & bit()) != 0;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
