package io.cutcheck.verify;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Query;
import io.cutcheck.trace.MapVariable;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.Variable;
import io.cutcheck.verify.run.Run;
import it.unimi.dsi.fastutil.HashCommon;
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
        write(run.variable(variable).orElse(null), process);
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
      Optional<MapVariable> map = run.map(name);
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

  /** The order of the changes of one event does not count. */
  private long sumOfHashes(MapVariable map) {
    long sum = 0;
    for (int process = 0; process < run.processes(); process++) {
      for (int change = map.first(process); change < map.first(process + 1); change++) {
        long value =
            map.type() == ValueType.STRING
                ? run.text(map.value(change)).hashCode()
                : map.value(change);
        int entry = map.isRemoval(change) ? 0 : Long.hashCode(value) | 1 << 31;
        String key = map.keyText(map.key(change));
        sum += HashCommon.murmurHash3(Objects.hash(process, map.state(change), key, entry));
      }
    }
    return sum;
  }

  private void write(Variable variable, int process) throws IOException {
    int first = variable == null ? 0 : variable.first(process);
    for (int i = first; variable != null && i < variable.first(process + 1); i++) {
      if (variable.value(i) != (i == first ? 0 : variable.value(i - 1))) {
        out.writeInt(variable.state(i));
        write(Optional.of(variable.type()), variable.value(i));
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
