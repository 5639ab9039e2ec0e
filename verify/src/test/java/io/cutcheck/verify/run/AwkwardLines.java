package io.cutcheck.verify.run;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;

/** Random lines of one log, full of the values at which an encoding could slip. */
final class AwkwardLines {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final String[] TEXTS =
      ("|a|é|€|😀|\ud83d|\ude00|\ude00\ud83d|\0|\"\n"
              + "|7|07|0|-7|-0|+7|m007|m0|n1:17|n1:1|9223372036854775807"
              + "|999999999999999999|m999999999999999999|m1000000000000000000|\u007f\u0080߿ࠀ")
          .split("\\|");
  private static final String[] TIMES =
      ("0 -0 -0.5 1.50 1e-19 1E3 0.000000000000000001 0.0000000000000000001 9223372036854775807"
              + " -9223372036854775808 9223372036854775808 -999999999999999999.999999999999999999")
          .split(" ");

  private final Random random;

  AwkwardLines(long seed) {
    random = new Random(seed);
  }

  List<JsonNode> lines(int events) {
    List<JsonNode> lines = new ArrayList<>();
    if (random.nextBoolean()) {
      lines.add(NODES.objectNode().set("init", state()));
    }
    for (int i = 0; i < events; i++) {
      lines.add(event());
    }
    if (random.nextBoolean()) {
      lines.add(NODES.objectNode().put("end", (long) events));
    }
    return lines;
  }

  private ObjectNode event() {
    ObjectNode event = NODES.objectNode();
    if (random.nextBoolean()) {
      event.put("ts", random.nextBoolean() ? TIMES[random.nextInt(TIMES.length)] : integer() + "");
    }
    if (random.nextInt(4) == 0) {
      event.put("label", text());
    }
    if (random.nextInt(8) == 0) {
      event.put("meta", "{\"é\": [" + integer() + "]}");
    }
    for (String key : List.of("recv", "recv_again")) {
      while (random.nextInt(3) == 0) {
        event.withArrayProperty(key).add(id());
      }
    }
    while (random.nextInt(3) == 0) {
      ObjectNode send = event.withArrayProperty("send").addObject();
      send.put("id", id()).put("to", text());
      while (random.nextBoolean()) {
        int name = random.nextInt(TEXTS.length);
        send.withObjectProperty("data").set(TEXTS[name], value(name + 1));
      }
    }
    ObjectNode state = state();
    return state.isEmpty() ? event : event.set("set", state);
  }

  private ObjectNode state() {
    ObjectNode state = NODES.objectNode();
    while (random.nextInt(3) > 0) {
      int name = random.nextInt(8);
      state.set(TEXTS[name], name % 2 == 0 ? value(name) : patch(name));
    }
    return state;
  }

  private JsonNode patch(int name) {
    ObjectNode patch = NODES.objectNode();
    while (random.nextInt(3) > 0) {
      patch.set(text(), random.nextBoolean() ? value(name) : NODES.nullNode());
    }
    return random.nextInt(8) == 0 ? NODES.nullNode() : patch;
  }

  private JsonNode value(int name) {
    return switch (name % 3) {
      case 0 -> NODES.numberNode(integer());
      case 1 -> NODES.booleanNode(random.nextBoolean());
      default -> NODES.textNode(text());
    };
  }

  private long integer() {
    return random.nextInt(8) == 0
        ? Long.MAX_VALUE + random.nextInt(2)
        : random.nextLong() >> random.nextInt(64);
  }

  private String id() {
    String id = random.nextInt(4) == 0 ? new UUID(integer(), integer()).toString() : text();
    return id.isEmpty() || random.nextBoolean() ? id + random.nextInt(30) : id;
  }

  private String text() {
    return TEXTS[random.nextInt(TEXTS.length)];
  }
}
