package io.cutcheck.trace;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Turns a message id into a key of two longs, head and tail. An id of up to 15 bytes is its own
 * key, with its length in the tail's top byte. For a longer one the head is a hash, and the tail is
 * negative and says where the text is kept: ids are compared in full, never by hash alone.
 */
final class MessageIds {
  private static final int INLINE_BYTES = 15;
  private static final int PAGE_BYTES = 1 << 18;

  private final MemoryAccount memory;

  /** Each long id is a word with its length, then its bytes. */
  private final List<byte[]> pages = new ArrayList<>();

  private byte[] page = {};
  private int used;

  MessageIds(MemoryAccount memory) {
    this.memory = memory;
  }

  void mention(IdPartitions list, byte[] bytes, int from, int length, long payload) {
    memory.spend(MemoryAccount.MESSAGE_END);
    if (length > INLINE_BYTES) {
      list.add(ByteWords.hash(bytes, from, length), keep(bytes, from, length), payload);
      return;
    }
    int inHead = 8 + (length - 8 & length - 8 >> 31);
    long head = ByteWords.word(bytes, from) & ByteWords.mask(inHead);
    long tail =
        ByteWords.word(bytes, from + 8) & ByteWords.mask(length - inHead) | (long) length << 56;
    list.add(head, tail, payload);
  }

  private long keep(byte[] bytes, int from, int length) {
    int size = 8 + length;
    memory.spend(size);
    if (used + size > page.length) {
      page = new byte[Math.max(size, Math.min(PAGE_BYTES, 1024 * pages.size()))];
      pages.add(page);
      used = 0;
    }
    ByteWords.putWord(page, used, length);
    System.arraycopy(bytes, from, page, used + 8, length);
    used += size;
    return Long.MIN_VALUE | (long) (pages.size() - 1) << 32 | used - size;
  }

  static long hash(long head, long tail) {
    return ByteWords.hash(head, tail & ~(tail >> 63));
  }

  /** Whether two keys with equal heads are one id. */
  boolean same(long tail, long otherTail) {
    return tail == otherTail || (tail & otherTail) < 0 && sameText(tail, otherTail);
  }

  private boolean sameText(long tail, long otherTail) {
    return Arrays.equals(
        pageOf(tail),
        (int) tail,
        endOf(tail),
        pageOf(otherTail),
        (int) otherTail,
        endOf(otherTail));
  }

  String quoted(long head, long tail) {
    if (tail < 0) {
      return BadLogException.quote(
          ByteWords.decode(pageOf(tail), (int) tail + 8, endOf(tail) - (int) tail - 8));
    }
    byte[] bytes = new byte[16];
    ByteWords.putWord(bytes, 0, head);
    ByteWords.putWord(bytes, 8, tail);
    return BadLogException.quote(ByteWords.decode(bytes, 0, bytes[15]));
  }

  private byte[] pageOf(long tail) {
    return pages.get((int) (tail << 1 >>> 33));
  }

  private int endOf(long tail) {
    return (int) tail + 8 + (int) ByteWords.word(pageOf(tail), (int) tail);
  }
}
