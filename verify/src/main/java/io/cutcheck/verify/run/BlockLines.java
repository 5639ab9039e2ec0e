package io.cutcheck.verify.run;

import static io.cutcheck.verify.run.BlockCursor.require;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Turns the strings and columns of one block into the JSON lines that they stand for. */
final class BlockLines {
  private enum Kind {
    TS,
    ANY_TS,
    LABEL,
    META,
    SEND,
    RECV,
    RECV_AGAIN,
    FIELD,
    VARIABLE,
    MAP,
    BLANK_LINES
  }

  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final Pattern NUMBER =
      Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?([eE][-+]?\\d+)?");
  private static final long COUNTERS = 1_000_000_000_000_000_000L;

  private final BlockCursor in;
  private final boolean hasInit;
  private final String[] strings;

  /** By owner, so the first is {@code init}. */
  private final ObjectNode[] lines;

  private final List<ObjectNode> messages = new ArrayList<>();
  private final Set<String> columnsSeen = new HashSet<>();
  private Kind latestKind = Kind.TS;

  private BlockLines(BlockCursor in, int events, boolean hasInit) throws IOException {
    this.in = in;
    this.hasInit = hasInit;
    strings = in.texts(in.count());
    lines = new ObjectNode[events + 1];
    Arrays.setAll(lines, _ -> NODES.objectNode());
    lines[0].putObject("init");
  }

  /** A {@code ts} and a {@code meta} come as their text. */
  static List<ObjectNode> read(BlockCursor in, int events, boolean hasInit) throws IOException {
    BlockLines block = new BlockLines(in, events, hasInit);
    for (int columns = in.count(); columns > 0; columns--) {
      block.readColumn();
    }
    require(in.isAtEnd(), "bytes follow a block's last column");
    return Arrays.asList(block.lines).subList(hasInit ? 0 : 1, events + 1);
  }

  private void readColumn() throws IOException {
    int number = in.nextByte();
    require(number >= latestKind.ordinal() && number < Kind.values().length, "a wrong kind");
    Kind kind = Kind.values()[number];
    latestKind = kind;
    int type = in.nextByte();
    require(type <= lastTypeOf(kind), "a wrong type");
    String name = kind != Kind.TS && lastTypeOf(kind) > 0 ? name() : "";
    require(columnsSeen.add((kind == Kind.MAP ? Kind.VARIABLE : kind) + " " + name), "a repeat");
    int[] owners = owners(kind);
    switch (kind) {
      case TS -> give(owners, "ts", decimals(owners.length, type));
      case ANY_TS -> give(owners, "ts", numbers(owners.length));
      case LABEL -> give(owners, "label", strings(owners.length));
      case META -> give(owners, "meta", in.texts(owners.length));
      case SEND -> readSends(owners);
      case RECV -> readReceipts(owners, "recv");
      case RECV_AGAIN -> readReceipts(owners, "recv_again");
      case FIELD, VARIABLE -> {
        JsonNode[] values = values(owners.length, type);
        for (int i = 0; i < owners.length; i++) {
          (kind == Kind.FIELD ? fieldsOf(owners[i]) : stateOf(owners[i])).set(name, values[i]);
        }
      }
      case MAP -> readPatches(owners, name, type);
      case BLANK_LINES -> in.plain(owners.length, count -> count >= 1 && count < 1L << 32);
    }
  }

  private static int lastTypeOf(Kind kind) {
    return switch (kind) {
      case TS -> 18;
      case FIELD, VARIABLE -> 2;
      case MAP -> 3;
      default -> 0;
    };
  }

  private String name() throws IOException {
    long index = in.varint();
    require(index >= 0 && index < strings.length, "a name is no string of its block");
    return strings[(int) index];
  }

  private int[] owners(Kind kind) throws IOException {
    int first = hasInit && (kind == Kind.VARIABLE || kind == Kind.MAP) ? 0 : 1;
    int last = kind == Kind.FIELD ? messages.size() : lines.length - 1;
    boolean mayRepeat = Set.of(Kind.SEND, Kind.RECV, Kind.RECV_AGAIN, Kind.MAP).contains(kind);
    long[] gaps = in.plain(in.count(), gap -> gap >= 0 && gap <= last);
    require(gaps.length > 0, "a column is empty");
    int[] owners = new int[gaps.length];
    long owner = 0;
    for (int i = 0; i < gaps.length; i++) {
      owner += gaps[i];
      require(owner >= first && owner <= last, "an entry has no owner");
      require(mayRepeat || i == 0 || gaps[i] > 0, "an owner has two entries");
      owners[i] = (int) owner;
    }
    return owners;
  }

  private void give(int[] owners, String key, String[] texts) throws IOException {
    for (int i = 0; i < owners.length; i++) {
      require(lines[owners[i]].replace(key, NODES.textNode(texts[i])) == null, "two kinds of ts");
    }
  }

  private String[] decimals(int count, int places) throws IOException {
    long[] floors = in.delta(count);
    long one = Math.powExact(10L, places);
    long[] fractions = places == 0 ? new long[count] : in.plain(count, it -> it >= 0 && it < one);
    String[] texts = new String[count];
    Arrays.setAll(
        texts,
        i -> BigDecimal.valueOf(fractions[i], places).add(BigDecimal.valueOf(floors[i])) + "");
    return texts;
  }

  private String[] numbers(int count) throws IOException {
    String[] texts = in.texts(count);
    require(Arrays.stream(texts).allMatch(NUMBER.asMatchPredicate()), "a ts is no number");
    return texts;
  }

  private String[] strings(int count) throws IOException {
    return Arrays.stream(in.plain(count, index -> index >= 0 && index < strings.length))
        .mapToObj(index -> strings[(int) index])
        .toArray(String[]::new);
  }

  private JsonNode[] values(int count, int type) throws IOException {
    return switch (type) {
      case 0 -> Arrays.stream(in.delta(count)).mapToObj(NODES::numberNode).toArray(JsonNode[]::new);
      case 1 ->
          Arrays.stream(in.plain(count, bit -> bit == 0 || bit == 1))
              .mapToObj(bit -> NODES.booleanNode(bit == 1))
              .toArray(JsonNode[]::new);
      default -> Arrays.stream(strings(count)).map(NODES::textNode).toArray(JsonNode[]::new);
    };
  }

  private String[] ids(int count) throws IOException {
    long[] forms = in.plain(count, form -> form >= 0 && form <= strings.length);
    int split = (int) Arrays.stream(forms).filter(form -> form > 0).count();
    var steps = Arrays.stream(in.plain(split, _ -> true)).iterator();
    var whole = Arrays.asList(in.texts(count - split)).iterator();
    Map<Long, Long> counters = new HashMap<>();
    String[] ids = new String[count];
    for (int i = 0; i < count; i++) {
      if (forms[i] == 0) {
        ids[i] = whole.next();
        require(!ids[i].isEmpty(), "an id is empty");
      } else {
        String prefix = strings[(int) forms[i] - 1];
        long counter = counters.merge(forms[i], BlockCursor.unzigzag(steps.nextLong()), Long::sum);
        char last = prefix.isEmpty() ? ' ' : prefix.charAt(prefix.length() - 1);
        require(last < '0' || last > '9', "a prefix ends in a digit");
        require(counter >= 0 && counter < COUNTERS, "a counter is out of its range");
        ids[i] = prefix + counter;
      }
    }
    return ids;
  }

  private void readSends(int[] owners) throws IOException {
    String[] ids = ids(owners.length);
    String[] destinations = strings(owners.length);
    for (int i = 0; i < owners.length; i++) {
      ObjectNode message = lines[owners[i]].withArrayProperty("send").addObject();
      messages.add(message.put("id", ids[i]).put("to", destinations[i]));
    }
  }

  private void readReceipts(int[] owners, String key) throws IOException {
    String[] ids = ids(owners.length);
    for (int i = 0; i < owners.length; i++) {
      lines[owners[i]].withArrayProperty(key).add(ids[i]);
    }
  }

  private void readPatches(int[] owners, String name, int type) throws IOException {
    long[] operations = in.plain(owners.length, operation -> operation >= 0 && operation <= 5);
    var integerKeys = Arrays.stream(in.delta(countOf(operations, 0, 1))).iterator();
    var otherKeys = Arrays.asList(strings(countOf(operations, 2, 3))).iterator();
    int puts = countOf(operations, 0, 2);
    require(type == 3 == (puts == 0), "a map has the wrong type");
    var values = Arrays.asList(values(puts, type)).iterator();
    for (int i = 0; i < owners.length; i++) {
      ObjectNode state = stateOf(owners[i]);
      if (operations[i] >= 4) {
        require(
            !state.has(name) && (i + 1 == owners.length || owners[i + 1] != owners[i]),
            "null or {} is not alone");
        state.set(name, operations[i] == 4 ? NODES.nullNode() : NODES.objectNode());
      } else {
        String key = operations[i] < 2 ? Long.toString(integerKeys.nextLong()) : otherKeys.next();
        JsonNode value = operations[i] % 2 == 0 ? values.next() : NODES.nullNode();
        require(state.withObjectProperty(name).replace(key, value) == null, "a key is repeated");
      }
    }
  }

  private static int countOf(long[] operations, int one, int other) {
    return (int) Arrays.stream(operations).filter(it -> it == one || it == other).count();
  }

  private ObjectNode fieldsOf(int message) {
    return messages.get(message - 1).withObjectProperty("data");
  }

  private ObjectNode stateOf(int owner) {
    return lines[owner].withObjectProperty(owner == 0 ? "init" : "set");
  }
}
