import io.cutcheck.log.PendingEvent;
import io.cutcheck.log.ProcessLog;
import io.cutcheck.log.RunLog;

/** Drives the Java library. See README.md. */
final List<String[]> parts = new ArrayList<>();

ProcessLog log;
long time;

void main(String[] arguments) throws IOException {
  Path folder = Path.of(arguments[0]);
  var in = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.US_ASCII));
  for (String line = in.readLine(); line != null; line = in.readLine()) {
    String[] words = line.split(" ");
    try {
      switch (words[0]) {
        case "open" -> log = ProcessLog.open(folder, text(words[1]), state()).useClock(() -> time);
        case "resume" ->
            log = ProcessLog.resume(folder, text(words[1]), state(), "x").useClock(() -> time);
        case "ping" -> {}
        case "event" -> event();
        case "close" -> log.close();
        case "seal" -> RunLog.seal(folder);
        case "spin" -> spin(Long.parseLong(words[1]));
        default -> {
          time = words[0].equals("at") ? Long.parseLong(words[1]) : time;
          parts.add(words);
          continue;
        }
      }
      IO.println("ok");
    } catch (RuntimeException e) {
      IO.println("error " + e.getMessage());
    }
    parts.clear();
  }
}

Map<String, Object> state() {
  Map<String, Object> state = new HashMap<>();
  Map<String, Map<Object, Object>> maps = new HashMap<>();
  for (String[] part : parts) {
    if (part[0].equals("set")) {
      state.put(text(part[1]), value(part[2]));
    } else if (!part[0].equals("at")) {
      var map = maps.computeIfAbsent(text(part[1]), _ -> new LinkedHashMap<>());
      if (part[0].equals("put")) {
        map.put(value(part[2]), value(part[3]));
      }
    }
  }
  state.putAll(maps);
  return state;
}

void event() {
  var label = parts.stream().filter(part -> part[0].equals("label")).findFirst();
  PendingEvent event = log.event(label.map(part -> text(part[1])).orElse(null));
  for (int i = 0; i < parts.size(); i++) {
    String[] part = parts.get(i);
    switch (part[0]) {
      case "set" -> event.set(text(part[1]), value(part[2]));
      case "put" -> event.put(text(part[1]), value(part[2]), value(part[3]));
      case "remove" -> event.remove(text(part[1]), value(part[2]));
      case "declare" -> event.set(text(part[1]), Map.of());
      case "recv", "again" -> event.receive(text(part[1]));
      case "send" -> {
        Map<String, Object> fields = new HashMap<>();
        parts.stream()
            .skip(i + 1)
            .takeWhile(next -> next[0].equals("field"))
            .forEach(field -> fields.put(text(field[1]), value(field[2])));
        String id = text(part[1]);
        event.addSend(id.isEmpty() ? log.newMessageId() : id, text(part[2]), fields);
      }
      default -> {}
    }
  }
  event.log();
}

void spin(long first) {
  for (long n = first; ; n++) {
    log.event("l".repeat(n % 4000 == 1 ? 300_000 : (int) (n % 50))).set("x", n).log();
    IO.print(".");
  }
}

Object value(String word) {
  return switch (word.charAt(0)) {
    case 'i' -> Long.parseLong(word.substring(1));
    case 'b' -> word.equals("b1");
    default -> text(word);
  };
}

String text(String word) {
  return new String(HexFormat.of().parseHex(word.substring(1)), StandardCharsets.UTF_8);
}
