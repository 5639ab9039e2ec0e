package io.cutcheck.verify;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Query;
import io.cutcheck.trace.ValueType;
import io.cutcheck.verify.run.MapChanges;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntToLongFunction;

/** The digest that ties a proof's gap to one query, and to all of a run that the query can see. */
final class ClaimDigest {
  private final Run run;
  private final DataOutputStream out;

  private ClaimDigest(Run run, DataOutputStream out) {
    this.run = run;
    this.out = out;
  }

  static String digest(Run run, Query query, ClockSkew skew) {
    try {
      MessageDigest sha = MessageDigest.getInstance("SHA-256");
      OutputStream sink = new DigestOutputStream(OutputStream.nullOutputStream(), sha);
      try (var out = new DataOutputStream(new BufferedOutputStream(sink))) {
        new ClaimDigest(run, out).write(query, skew);
      }
      return HexFormat.of().formatHex(sha.digest());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  private void write(Query query, ClockSkew skew) throws IOException {
    write(query.text());
    out.writeInt(run.processes());
    out.writeInt(run.messages());
    NamesRead mentions = new NamesRead(query.predicate());
    for (int process = 0; process < run.processes(); process++) {
      write(run.names().get(process));
      out.writeInt(run.length(process));
      for (String variable : mentions.variables) {
        write(run.variableType(variable), run.assignments(variable, process));
      }
    }
    for (int message = 0; message < run.messages(); message++) {
      out.writeInt(run.send(message));
      out.writeInt(run.receive(message));
      out.writeInt(run.destination(message));
    }
    for (String name : mentions.fields) {
      IntToLongFunction field = run.field(name);
      Optional<ValueType> type = run.fieldType(name);
      for (int message = 0; message < run.messages(); message++) {
        write(type, field.applyAsLong(message));
      }
    }
    for (String name : mentions.maps) {
      Optional<MapChanges> map = run.map(name);
      out.writeLong(map.isPresent() ? sumOfHashes(map.get()) : 0);
    }
    if (skew.isBounded() || mentions.readsEvents) {
      write(skew.toString());
      for (int event = 0; event < run.events(); event++) {
        write(run.text(run.label(event)));
        write(run.hasTimestamp(event) ? run.timestamp(event).stripTrailingZeros().toString() : "");
      }
      for (int message = 0; message < run.messages(); message++) {
        out.writeInt(run.deliveries(message));
      }
    }
  }

  /**
   * Two readers may list the changes of one event in different orders, so the order must not count.
   */
  private long sumOfHashes(MapChanges map) {
    long sum = 0;
    for (int process = 0; process < run.processes(); process++) {
      Int2IntOpenHashMap latest = new Int2IntOpenHashMap();
      for (int change = map.first(process); change < map.first(process + 1); change++) {
        long value =
            map.type() == ValueType.STRING
                ? run.text(map.value(change)).hashCode()
                : map.value(change);
        int entry = map.isRemoval(change) ? 0 : Long.hashCode(value) | 1 << 31;
        if (latest.put(map.key(change), entry) != entry) {
          sum +=
              HashCommon.murmurHash3(
                  Objects.hash(
                      process, map.state(change), run.text(map.keyCode(map.key(change))), entry));
        }
      }
    }
    return sum;
  }

  private void write(Optional<ValueType> type, Run.Assignments assignments) throws IOException {
    for (int i = 0; i < assignments.size(); i++) {
      if (assignments.value(i) != (i == 0 ? 0 : assignments.value(i - 1))) {
        out.writeInt(assignments.state(i));
        write(type, assignments.value(i));
      }
    }
    out.writeInt(-1);
  }

  private void write(Optional<ValueType> type, long value) throws IOException {
    if (type.orElse(ValueType.INTEGER) == ValueType.STRING) {
      write(run.text(value));
    } else {
      out.writeLong(value);
    }
  }

  private void write(String text) throws IOException {
    out.writeInt(text.length());
    out.writeChars(text);
  }
}
