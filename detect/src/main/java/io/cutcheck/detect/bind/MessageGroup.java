package io.cutcheck.detect.bind;

import io.cutcheck.trace.Trace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Messages that agree on some attributes. A query can't tell apart messages that agree on all that
 * it reads, so an aggregate is bound once for each such group, not once for each message.
 */
final class MessageGroup {
  private record Split(Long2IntOpenHashMap placeOfValue, List<MessageGroup> groups) {}

  private record Pick(long value, MessageGroup group) {}

  /** What all groups of one run have in common. */
  private static final class Family {
    final Trace trace;
    long intsKept;

    Family(Trace trace) {
      this.trace = trace;
    }
  }

  private static final int INTS_PER_GROUP = 24;
  private static final long MOST_INTS_KEPT = 8L << 20;

  private final Family family;
  private final int[] messages;
  private Map<Attribute, Split> splits;
  private Map<Attribute, Pick> picked;

  private MessageGroup(Family family, int[] messages) {
    this.family = family;
    this.messages = messages;
    family.intsKept += INTS_PER_GROUP + messages.length;
  }

  static MessageGroup allOf(Trace trace) {
    int[] all = new int[trace.messages().count()];
    for (int message = 0; message < all.length; message++) {
      all[message] = message;
    }
    return new MessageGroup(new Family(trace), all);
  }

  /** Whether the groups made so far take more memory than is worth keeping between queries. */
  boolean isOvergrown() {
    return family.intsKept > MOST_INTS_KEPT;
  }

  /** In ascending order. */
  int[] messages() {
    return messages;
  }

  /** Picking out one value is quicker than sorting all, which pays only if more are asked for. */
  MessageGroup where(Attribute attribute, long value) {
    if (picked == null) {
      picked = new HashMap<>(2);
    }
    Pick first = picked.get(attribute);
    if (first == null && (splits == null || !splits.containsKey(attribute))) {
      first =
          new Pick(
              value, new MessageGroup(family, attribute.select(family.trace, messages, value)));
      picked.put(attribute, first);
    }
    if (first != null && first.value == value) {
      return first.group;
    }
    Split split = split(attribute);
    int place = split.placeOfValue.get(value);
    return place < 0 ? new MessageGroup(family, new int[0]) : split.groups.get(place);
  }

  /** Visits the parts of this group that agree on all these attributes. None of them is empty. */
  void forEachPart(List<Attribute> attributes, Consumer<MessageGroup> visitor) {
    if (messages.length == 1 || attributes.isEmpty() && messages.length > 0) {
      visitor.accept(this);
    } else if (messages.length > 0) {
      List<Attribute> others = attributes.subList(1, attributes.size());
      split(attributes.getFirst()).groups.forEach(part -> part.forEachPart(others, visitor));
    }
  }

  private Split split(Attribute attribute) {
    if (splits == null) {
      splits = new HashMap<>(2);
    }
    return splits.computeIfAbsent(attribute, this::divide);
  }

  private Split divide(Attribute attribute) {
    long[] values = attribute.valuesOf(family.trace, messages);
    Long2IntOpenHashMap placeOfValue = new Long2IntOpenHashMap(4);
    placeOfValue.defaultReturnValue(-1);
    IntArrayList sizes = new IntArrayList();
    for (int i = 0; i < values.length; i++) {
      int place = placeOfValue.get(values[i]);
      if (place < 0) {
        place = sizes.size();
        placeOfValue.put(values[i], place);
        sizes.add(0);
      }
      sizes.elements()[place]++;
      values[i] = place;
    }
    int[][] parts = new int[sizes.size()][];
    Arrays.setAll(parts, place -> new int[sizes.getInt(place)]);
    int[] unfilled = sizes.elements();
    for (int i = values.length - 1; i >= 0; i--) {
      int place = (int) values[i];
      parts[place][--unfilled[place]] = messages[i];
    }
    List<MessageGroup> groups = new ArrayList<>(parts.length);
    for (int[] part : parts) {
      groups.add(new MessageGroup(family, part));
    }
    Pick pick = picked == null ? null : picked.get(attribute);
    if (pick != null && placeOfValue.containsKey(pick.value)) {
      groups.set(placeOfValue.get(pick.value), pick.group); // one object, however it is reached
    }
    return new Split(placeOfValue, groups);
  }
}
