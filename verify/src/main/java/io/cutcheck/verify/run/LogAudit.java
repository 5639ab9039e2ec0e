package io.cutcheck.verify.run;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutcheck.trace.Timestamps;
import io.cutcheck.trace.Trace;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Reads the raw logs once more, and confirms that a trace says all that they say and nothing else.
 * Checking a result is simpler than making it (Blum and Kannan 1995), so this builds no second run.
 * It shares no code with the reader of traces, and leaves the rules for valid logs to that.
 */
public final class LogAudit implements LogFiles.LogReader {
  private record Receipt(String id, int event, boolean isRepeated) {}

  /** Zero may have an exponent that no {@link BigDecimal} can. */
  private static final Pattern ZERO = Pattern.compile("-?[0.]+([eE].*)?");

  private final Trace trace;
  private final boolean withColumnLogs;
  private final Run run;
  private final ValueAudit values;
  private final BitSet logsRead = new BitSet();
  private final Map<String, Integer> messageOfId = new HashMap<>();
  private final List<Receipt> receipts = new ArrayList<>();
  private int process;
  private int state;
  private long lastTimestamp;

  private LogAudit(Trace trace, boolean withColumnLogs) {
    this.withColumnLogs = withColumnLogs;
    this.trace = trace;
    this.run = new Run(trace);
    this.values = new ValueAudit(trace, run);
  }

  public static void confirm(Trace trace, Path folderOrTar) throws IOException, MisreadLogs {
    confirm(trace, folderOrTar, true);
  }

  /**
   * @param withColumnLogs false for a run of before 4.0, in which a {@code .cut} file was no log
   */
  public static void confirm(Trace trace, Path folderOrTar, boolean withColumnLogs)
      throws IOException, MisreadLogs {
    var audit = new LogAudit(trace, withColumnLogs);
    LogFiles.read(folderOrTar, audit);
    audit.requireOfRun(audit.logsRead.cardinality() == audit.run.processes(), "the processes");
    audit.requireOfRun(audit.values.hasNothingMore(), "fields or keys");
    audit.checkReceipts();
    var indexes = new IndexAudit(audit.run);
    audit.requireOfRun(indexes.agreesOnOrder(), "the order of events");
    audit.requireOfRun(
        trace.timestamps().firstIncomparable() >= 0 || indexes.agreesOnTimestampRanks(),
        "the order of timestamps");
  }

  @Override
  public boolean takesColumnLogs() {
    return withColumnLogs;
  }

  @Override
  public void startLog(String name) throws MisreadLogs {
    process = run.named(name);
    requireOfRun(process >= 0 && !logsRead.get(process), "the processes");
    logsRead.set(process);
    state = 0;
    lastTimestamp = 0;
    values.startLog(process);
  }

  @Override
  public void addLine(JsonNode line) throws MisreadLogs {
    if (line.has("init") || line.has("end")) {
      require(values.agreeOnState(line.path("init"), 0), "a value");
      return;
    }
    int event = run.first(process) + state++;
    require(state <= run.length(process) && run.processOf(event) == process, "the events");
    require(run.label(event) == run.code(line.path("label").asText()), "the label");
    require(agreeOnTimestamp(line.get("ts"), event), "ts");
    require(values.agreeOnState(line.path("set"), state), "a value");
    int message = run.firstSent(event);
    require(run.firstSent(event + 1) == message + line.path("send").size(), "the sends");
    for (JsonNode send : line.path("send")) {
      require(
          messageOfId.put(send.path("id").asText(), message) == null
              && run.send(message) == event
              && run.destination(message) == run.named(send.path("to").asText())
              && values.agreeOnFields(send.path("data"), message++),
          "a send");
    }
    line.path("recv").forEach(id -> receipts.add(new Receipt(id.asText(), event, false)));
    line.path("recv_again").forEach(id -> receipts.add(new Receipt(id.asText(), event, true)));
    int[] slots = run.firstReceipts();
    require(slots[event + 1] - slots[event] == line.path("recv").size(), "the receives");
  }

  /** No valid query reads a {@code ts} that is too large to be compared, or to be rounded. */
  private boolean agreeOnTimestamp(JsonNode text, int event) {
    if (trace.timestamps().firstIncomparable() >= 0 || run.hasTimestamp(event) != (text != null)) {
      return run.hasTimestamp(event) == (text != null);
    }
    boolean isRounded = trace.timestamps().firstBeyond64Bits() < 0;
    if (text != null) {
      boolean isZero = ZERO.matcher(text.asText()).matches();
      BigDecimal exact = isZero ? BigDecimal.ZERO : new BigDecimal(text.asText());
      lastTimestamp = exact.setScale(0, RoundingMode.FLOOR).longValue();
      if (exact.compareTo(run.timestamp(event)) != 0
          || isRounded && run.timestampFloor(event) != lastTimestamp
          || run.hasFixedPointTimestamps() && exact.compareTo(fixedPointOf(event)) != 0) {
        return false;
      }
    }
    return !isRounded || run.timestampAt(process, state) == lastTimestamp;
  }

  private BigDecimal fixedPointOf(int event) {
    return BigDecimal.valueOf(run.timestampFloor(event))
        .add(BigDecimal.valueOf(run.timestampFraction(event), Timestamps.PLACES));
  }

  @Override
  public void endLog() throws MisreadLogs {
    require(state == run.length(process), "the events");
    require(values.isLogUsedUp(), "a value");
  }

  private void checkReceipts() throws MisreadLogs {
    requireOfRun(messageOfId.size() == run.messages(), "the messages");
    int[] deliveries = new int[run.messages()];
    for (Receipt receipt : receipts) {
      int message = messageOfId.getOrDefault(receipt.id(), -1);
      requireOfRun(
          message >= 0 && run.destination(message) == run.processOf(receipt.event()), "a receive");
      deliveries[message]++;
      requireOfRun(receipt.isRepeated() || run.receive(message) == receipt.event(), "a receive");
    }
    for (int message = 0; message < deliveries.length; message++) {
      requireOfRun(
          run.deliveries(message) == deliveries[message]
              && (deliveries[message] > 0 || run.receive(message) == Run.LOST),
          "a message's deliveries");
    }
  }

  private void require(boolean agree, String what) throws MisreadLogs {
    if (!agree) {
      requireOfRun(false, "%s at %s #%d".formatted(what, run.names().get(process), state));
    }
  }

  private void requireOfRun(boolean agree, String what) throws MisreadLogs {
    if (!agree) {
      throw new MisreadLogs("the two readers of the logs disagree on " + what);
    }
  }
}
