package io.cutcheck.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.query.Surrogates;
import java.util.List;
import java.util.UUID;

/**
 * Keeps a failure's key short. The gate tells bugs apart by their keys, so wherever a part of one
 * is left out, a hash stands for it.
 */
final class CauseKeys {
  private static final int LONGEST_WORD = 80;

  /** No view cuts a key of this length. */
  private static final int LONGEST_KEY = 200;

  private static final int KEPT_OF_A_KEY = 150;

  private CauseKeys() {}

  /** A label, a role or a kind of message. */
  static String word(String text) {
    return text.length() <= LONGEST_WORD ? text : cut(text, LONGEST_WORD);
  }

  static String whole(String key) {
    return key.length() <= LONGEST_KEY ? key : cut(key, KEPT_OF_A_KEY);
  }

  /** One that a question states. */
  static String stated(String key) {
    return key.length() <= KEPT_OF_A_KEY ? key : cut(key, KEPT_OF_A_KEY);
  }

  /** What follows a list of which only so many items are shown. */
  static String rest(List<String> items, int shown) {
    return items.size() <= shown ? "" : " " + hash(String.join("\n", items));
  }

  private static String cut(String text, int kept) {
    return Surrogates.shorten(text, kept) + " " + hash(text);
  }

  private static UUID hash(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8));
  }
}
