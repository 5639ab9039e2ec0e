package io.cutcheck.detect.bind;

import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.trace.Trace;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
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
  private record Pick(long value, MessageGroup group) {}

  /** What all groups of one run have in common. */
  private static final class Family {
    final Trace trace;
    long intsKept;

    Family(Trace trace) {
      this.trace = trace;
    }
  }

  /** Smaller groups are made again whenever they are wanted: there may be millions of them. */
  private static final int LEAST_KEPT = 64;

  private static final int MOST_PICKS = 3;
  private static final int INTS_PER_PART = 8;

  private final Family family;
  private final int[] messages;
  private Map<MessageAttribute, Split> splits;
  private Map<MessageAttribute, List<Pick>> picked;

  private MessageGroup(Family family, int[] messages) {
    this.family = family;
    this.messages = messages;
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
    return family.intsKept > EngineLimits.MESSAGE_GROUP_INTS;
  }

  /** In ascending order. */
  int[] messages() {
    return messages;
  }

  /**
   * Picking out a few values is quicker than sorting all, which pays only if more are asked for.
   */
  MessageGroup where(MessageAttribute attribute, long value) {
    if (messages.length < LEAST_KEPT) {
      return new MessageGroup(family, attribute.select(family.trace, messages, value));
    }
    if (picked == null) {
      picked = new HashMap<>(2);
    }
    List<Pick> picks = picked.computeIfAbsent(attribute, _ -> new ArrayList<>(1));
    for (Pick pick : picks) {
      if (pick.value == value) {
        return pick.group;
      }
    }
    if (picks.size() < MOST_PICKS && (splits == null || !splits.containsKey(attribute))) {
      var group = new MessageGroup(family, attribute.select(family.trace, messages, value));
      picks.add(new Pick(value, group));
      family.intsKept += group.messages.length;
      return group;
    }
    Split split = split(attribute);
    int place = split.placeOfValue.get(value);
    return place < 0 ? new MessageGroup(family, new int[0]) : split.part(place);
  }

  /** The group of this one member. */
  MessageGroup only(int message) {
    return new MessageGroup(family, new int[] {message});
  }

  /** Visits the parts of this group that agree on all these attributes. None of them is empty. */
  void forEachPart(List<MessageAttribute> attributes, Consumer<MessageGroup> visitor) {
    if (messages.length == 1 || attributes.isEmpty() && messages.length > 0) {
      visitor.accept(this);
    } else if (messages.length > 0) {
      List<MessageAttribute> others = attributes.subList(1, attributes.size());
      Split split = split(attributes.getFirst());
      for (int place = 0; place < split.placeOfValue.size(); place++) {
        split.part(place).forEachPart(others, visitor);
      }
    }
  }

  private Split split(MessageAttribute attribute) {
    if (messages.length < LEAST_KEPT) {
      return new Split(attribute);
    }
    if (splits == null) {
      splits = new HashMap<>(2);
    }
    return splits.computeIfAbsent(attribute, Split::new);
  }

  /** This group's messages by the value of one attribute, each part in one stretch of an array. */
  private final class Split {
    final Long2IntOpenHashMap placeOfValue = new Long2IntOpenHashMap(4);
    private final int[] starts;
    private final int[] sorted = new int[messages.length];
    private final Int2ObjectMap<MessageGroup> kept = new Int2ObjectOpenHashMap<>(0);

    Split(MessageAttribute attribute) {
      placeOfValue.defaultReturnValue(-1);
      long[] places = toPlaces(attribute.valuesOf(family.trace, messages));
      starts = endsOf(places);
      sortBy(places);
      for (Pick pick :
          picked == null ? List.<Pick>of() : picked.getOrDefault(attribute, List.of())) {
        if (pick.group.messages.length >= LEAST_KEPT) {
          kept.put(placeOfValue.get(pick.value), pick.group); // one object, however it is reached
        }
      }
      if (messages.length >= LEAST_KEPT) {
        family.intsKept += 2L * messages.length + (long) INTS_PER_PART * starts.length;
      }
    }

    private long[] toPlaces(long[] values) {
      for (int i = 0; i < values.length; i++) {
        int known = placeOfValue.putIfAbsent(values[i], placeOfValue.size());
        values[i] = known < 0 ? placeOfValue.size() - 1 : known;
      }
      return values;
    }

    private int[] endsOf(long[] places) {
      int[] ends = new int[placeOfValue.size() + 1];
      for (long place : places) {
        ends[(int) place]++;
      }
      for (int place = 1; place < ends.length; place++) {
        ends[place] += ends[place - 1];
      }
      return ends;
    }

    /** Each part is filled from its end, which turns the ends into starts. */
    private void sortBy(long[] places) {
      for (int i = places.length - 1; i >= 0; i--) {
        sorted[--starts[(int) places[i]]] = messages[i];
      }
    }

    MessageGroup part(int place) {
      return starts[place + 1] - starts[place] < LEAST_KEPT
          ? copyOf(place)
          : kept.computeIfAbsent(place, this::copyOf);
    }

    private MessageGroup copyOf(int place) {
      return new MessageGroup(family, Arrays.copyOfRange(sorted, starts[place], starts[place + 1]));
    }
  }
}
