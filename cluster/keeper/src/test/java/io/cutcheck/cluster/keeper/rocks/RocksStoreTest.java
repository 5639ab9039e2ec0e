package io.cutcheck.cluster.keeper.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.archive.LogBlock;
import io.cutcheck.cluster.catalog.DamagedRows;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.MemoryRows;
import io.cutcheck.cluster.catalog.Row;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.keeper.Folders;
import io.cutcheck.cluster.keeper.rows.BlockPayloads;
import io.cutcheck.cluster.keeper.rows.RowDatabase;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksStoreTest {
  private final Random random = new Random(7);
  @TempDir Path folder;

  private List<Row> changes(int count) {
    var tx = new Transaction(new MemoryRows(), 1);
    for (int i = 0; i < count; i++) {
      var value = new byte[random.nextInt(200)];
      random.nextBytes(value);
      tx.write(key(), random.nextInt(4) == 0 ? null : value);
    }
    return tx.changes();
  }

  private Key key() {
    return Key.EMPTY.with("t\0é".substring(random.nextInt(3)), random.nextInt(-500, 500));
  }

  private static List<Row> all(Rows rows) {
    return rows.stream(Key.EMPTY, Key.EMPTY.end()).toList();
  }

  @Test
  void itAgreesWithASortedMapAndOpensAgain() throws Exception {
    RowDatabase database = new RocksStore(folder, Thread::new).create();
    var model = new MemoryRows();
    for (int round = 0; round < 200; round++) {
      List<Row> changes = changes(30);
      database.write(changes);
      model.apply(changes);
      if (round % 40 == 0) {
        database.flush();
      }
      try (RowDatabase.View view = database.view()) {
        Key from = key();
        Key before = key();
        int limit = random.nextInt(50);
        assertThat(view.get(from)).isEqualTo(model.get(from));
        assertThat(view.scan(from, before, limit)).isEqualTo(model.scan(from, before, limit));
      }
    }
    database.close();
    RowDatabase again = new RocksStore(folder, Thread::new).recover().getFirst();
    try (RowDatabase.View view = again.view()) {
      assertThat(all(view)).isNotEmpty().isEqualTo(all(model));
    }
    again.close();
  }

  @Test
  void aScanMissesNoRowBeyondManyDeletedOnes() throws Exception {
    int gap = 2 * TombstoneCompactor.MANY;
    List<Key> keys = IntStream.range(0, 4 * gap).mapToObj(it -> Key.EMPTY.with("t", it)).toList();
    List<Key> kept = List.of(keys.get(gap), keys.get(gap + 1), keys.get(3 * gap));
    RowDatabase database = new RocksStore(folder, Thread::new).create();
    database.write(keys.stream().map(key -> new Row(key, new byte[1])).toList());
    database.write(
        keys.stream().filter(key -> !kept.contains(key)).map(key -> new Row(key, null)).toList());

    try (RowDatabase.View view = database.view()) {
      for (Key from : List.of(Key.EMPTY, kept.getFirst())) {
        assertThat(view.scan(from, Key.EMPTY.end(), 9)).map(Row::key).isEqualTo(kept);
      }
    }
    database.close();

    RowDatabase again = new RocksStore(folder, Thread::new).recover().getFirst();
    try (RowDatabase.View view = again.view()) {
      assertThat(view.scan(Key.EMPTY, Key.EMPTY.end(), 9)).map(Row::key).isEqualTo(kept);
    }
    again.close();
  }

  @Test
  void aViewOutlastsLaterWritesAndItsDatabase() throws Exception {
    var store = new RocksStore(folder, Thread::new);
    RowDatabase database = store.create();
    database.write(changes(100));
    try (RowDatabase.View view = database.view()) {
      List<Row> before = all(view);
      database.write(changes(100));
      database.discard();
      assertThat(all(view)).isEqualTo(before);
    }
    assertThatThrownBy(database::view).isInstanceOf(DamagedRows.class);
    assertThat(store.recover()).isEmpty();
  }

  @Test
  void noDamagedByteGivesAWrongRow() throws Exception {
    int noticed = 0;
    for (int round = 0; round < 40; round++) {
      var store = new RocksStore(folder.resolve("store" + round), Thread::new);
      RowDatabase database = store.create();
      var model = new MemoryRows();
      List<Row> changes = changes(300);
      database.write(changes);
      model.apply(changes);
      database.close();
      String kind = round % 2 == 0 ? ".sst" : "MANIFEST";
      for (Path file : Folders.files(folder.resolve("store" + round))) {
        if (file.getFileName().toString().contains(kind)) {
          Folders.flipAByte(file, random);
        }
      }
      noticed += isNoticed(store, all(model)) ? 1 : 0;
    }
    assertThat(noticed).isGreaterThan(20);
  }

  /**
   * Rows that have gone back to before the write are as good as noticed: they lack its position.
   */
  private static boolean isNoticed(RocksStore store, List<Row> written) throws IOException {
    for (RowDatabase database : store.recover()) {
      try (RowDatabase.View view = database.view()) {
        List<Row> found = all(view);
        assertThat(found).isIn(written, List.of());
        return found.isEmpty();
      } catch (DamagedRows e) {
        return true;
      } finally {
        database.close();
      }
    }
    return true;
  }

  @Test
  void aCommandThatALeaderLeftUnfinishedIsNeverApplied() throws Exception {
    var large = new byte[2 * LogBlock.MOST_PAYLOAD_BYTES];
    random.nextBytes(large);
    List<Row> whole = List.of(new Row(key(), large));
    List<byte[]> parts = BlockPayloads.of(whole);
    List<Row> small = changes(5);
    var payloads = new BlockPayloads();
    var applied = new ArrayList<List<Row>>();
    var history = new ArrayList<>(parts.subList(0, 2));
    history.addAll(BlockPayloads.of(small));
    history.add(parts.getFirst());
    history.addAll(parts);
    for (byte[] payload : history) {
      payloads.completedBy(payload).ifPresent(applied::add);
      payloads.pass(payload);
    }
    assertThat(parts).hasSize(3);
    assertThat(applied).containsExactly(small, whole);
  }
}
