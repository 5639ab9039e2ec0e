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

  private final Trace trace;
  private final int[] messages;
  private Map<Attribute, Split> splits;

  private MessageGroup(Trace trace, int[] messages) {
    this.trace = trace;
    this.messages = messages;
  }

  static MessageGroup allOf(Trace trace) {
    int[] all = new int[trace.messages().count()];
    Arrays.setAll(all, message -> message);
    return new MessageGroup(trace, all);
  }

  /** In ascending order. */
  int[] messages() {
    return messages;
  }

  MessageGroup where(Attribute attribute, long value) {
    Split split = split(attribute);
    int place = split.placeOfValue.get(value);
    return place < 0 ? new MessageGroup(trace, new int[0]) : split.groups.get(place);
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
    long[] values = attribute.valuesOf(trace, messages);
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
      groups.add(new MessageGroup(trace, part));
    }
    return new Split(placeOfValue, groups);
  }
}
