package io.cutcheck.trace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.cutcheck.trace.files.Archive;
import io.cutcheck.trace.files.Manifest;
import io.cutcheck.trace.files.TarWriter;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Column logs that are written out byte by byte, as docs/column-logs.md has them. */
class ColumnLogTest {
  private static final String HEADER = "89 43 55 54 0d 0a 00 01 00";
  private static final byte[] EXAMPLE =
      hex(
          HEADER
              + "32000000 cdec2db5 030002 03 0201000001 6d627570 03 000102 0200 02010002 00010500"
              + "040001 0200 0200 0400 0200 08010202 00010002 00010001");
  private static final byte[] ENDED = TestRuns.json("{'end':0}");

  private static byte[] hex(String digits) {
    return HexFormat.of().parseHex(digits.replace(" ", ""));
  }

  static byte[] logOf(byte[]... bodies) {
    var log = new ByteArrayOutputStream();
    var checksum = new CRC32();
    log.writeBytes(hex(HEADER));
    checksum.update(hex(HEADER));
    for (byte[] body : bodies) {
      log.writeBytes(OddEncoder.framed(body, checksum));
    }
    return log.toByteArray();
  }

  /** The bodies have a "/" between them. */
  private static byte[] logOf(String bodies) {
    return logOf(Arrays.stream(bodies.split("/")).map(ColumnLogTest::hex).toArray(byte[][]::new));
  }

  private static RunSource run(Object... namesAndBytes) {
    var files = new HashMap<String, byte[]>();
    for (int i = 0; i < namesAndBytes.length; i += 2) {
      files.put((String) namesAndBytes[i], (byte[]) namesAndBytes[i + 1]);
    }
    return RunSource.ofFiles("run", files);
  }

  @Test
  void theExampleIsReadAndQuotedPlainOrCompressed() throws Exception {
    byte[] twoFrames =
        TestRuns.join(
            Zstd.compress(Arrays.copyOf(EXAMPLE, 20)),
            Zstd.compress(Arrays.copyOfRange(EXAMPLE, 20, EXAMPLE.length)));
    for (var log : Map.of("a.cut", EXAMPLE, "a.cut.zst", twoFrames).entrySet()) {
      RunSource run = run(log.getKey(), log.getValue(), "b.jsonl", ENDED);
      assertThat(TraceFacts.of(Traces.read(run)))
          .contains("a#1 has ts 1.5", "a#1 sends message 0 to b, lost", "a#2 sets up = true");
      assertThat(LogLines.read(run, Limits.DEFAULT, 0, 0, 9))
          .containsExactly(
              new LogLine(0, 1, "{\"init\":{\"up\":false}}"),
              new LogLine(1, 2, "{\"seq\":1,\"ts\":1.5,\"send\":[{\"id\":\"m1\",\"to\":\"b\"}]}"),
              new LogLine(2, 3, "{\"seq\":2,\"ts\":2,\"set\":{\"up\":true}}"));
    }
  }

  @Test
  void aWindowMaySpanBlocksAndBlankLines() throws Exception {
    RunSource run =
        run("a.cut", logOf("010000 00 00 / 000002 00 01 0a0001 0400 0600 / 000202 00 00"));
    assertThat(LogLines.read(run, Limits.DEFAULT, 0, 2, 3))
        .containsExactly(new LogLine(2, 6, "{\"seq\":2}"), new LogLine(3, 7, "{\"seq\":3}"));
  }

  @Test
  void noBitCanFlipAndNoEndBeLostUnnoticed() {
    for (int bit = 0; bit < 8 * EXAMPLE.length; bit++) {
      byte[] log = EXAMPLE.clone();
      log[bit / 8] ^= (byte) (1 << bit % 8);
      assertThat(TestRuns.rejection(run("a.cut", log, "b.jsonl", ENDED))).hasSize(1);
    }
    for (int length = 0; length < EXAMPLE.length; length++) {
      assertThat(TestRuns.rejection(run("a.cut", Arrays.copyOf(EXAMPLE, length), "b.jsonl", ENDED)))
          .containsExactly("truncated a.cut:0");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          080000 00 00                                              | malformed:0     | flags are unknown
          060000 00 00                                              | malformed:0     | both end and open
          000000 00 00 / 010000 00 00                               | malformed:0     | block 2 at byte 22: only the first
          020000 00 00 / 000000 00 00                               | malformed:0     | more follows it
          040000 00 00                                              | truncated:0     | seal the folder
          000001 00 00 / 000201 00 00                               | sequence_gap:2  | 2 events come before it, but 1 do
          00 8000 00 00 00                                          | malformed:0     | shortest form
          00 ffffffffffffffffff02 00 00 00                          | malformed:0     | over 64 bits
          000000 00 00 00                                           | malformed:0     | bytes follow
          000000 01 0400 c080 00                                    | malformed:0     | WTF-8
          000000 02 0200 c3a9 00                                    | malformed:0     | WTF-8
          000000 01 0c00 eda080edb080 00                            | malformed:0     | WTF-8
          000000 01 0100 00                                         | malformed:0     | ends too early
          000001 00 01 0b0001 0200                                  | malformed:0     | kind is unknown
          000001 00 01 001301 0200 0000                             | malformed:0     | type is unknown
          000001 00 01 000000                                       | malformed:0     | no entry
          000001 00 01 000001 0209                                  | malformed:0     | wider than 8
          000001 00 02 000001 0200 0000 000001 0200 0000            | malformed:0     | repeated
          000001 00 01 000001 0400 0000                             | malformed:0     | no owner
          000002 00 01 000002 00010100 0000                         | malformed:0     | out of order
          000001 01 020078 01 08000001 0000 0000                    | malformed:0     | no owner
          000001 01 020078 01 07000001 0200 0000                    | malformed:0     | no owner
          000001 00 01 000101 0200 0000 1400                        | malformed:0     | too many places
          000001 00 02 000001 0200 0000 010001 0200 020031          | malformed:0     | both kinds
          000001 00 01 010001 0200 04002031                         | malformed:0     | no JSON number
          000001 00 01 030001 0200 0600310a32                       | malformed:0     | one JSON value
          000001 00 01 030001 0200 0a0022eda08022                   | malformed:0     | one JSON value
          000001 00 01 020001 0200 0000                             | malformed:0     | not that of a string
          000001 01 020078 01 08010001 0200 0400                    | malformed:0     | neither 0 nor 1
          000001 02 02007878 02 08000001 0200 0000 09030101 0200 0a00 | malformed:0   | two columns have one name
          000001 01 020031 01 050001 0200 0200 0000                 | malformed:0     | ends in a digit
          000001 01 02006d 01 050001 0200 0200 0200                 | malformed:0     | counter is out of range
          000001 00 01 050001 0200 0000 0000                        | malformed:0     | id is empty
          000001 01 020078 01 09000001 0200 0a00                    | malformed:0     | does not fit its puts
          000001 01 020078 01 09030002 00010100 0800                | malformed:0     | not alone
          000001 02 02007837 01 09030002 00010100 02010002 0e00 0200 | malformed:0    | a key twice
          000001 00 01 0a0001 0200 0000                             | malformed:0     | blank lines
          000001 01 020078 01 09030001 0200 0800                    | malformed:1     | nowhere in the run a map
          000001 01 020078 01 08000001 0200 0000 / 000103 01 020078 02 08010001 0400 0000 0a0001 0200 0600 | type_conflict:6 | a boolean here, but an integer at a.cut:1
          000001 01 020078 01 08000001 0200 0000 / 000102 01 020078 02 040001 0400 0200 0000 0000 09030001 0200 0a00 | type_conflict:2 | a map here
          0000 ffffff7f 00 00                                       | too_large:0     | too heavy
          0000 ffffffffffffffffff01 00 00                           | too_large:0     | too heavy
          000002 80808008 0000 00                                   | too_large:0     | too heavy
          000002 01 02006d 01 0500 80808008 0000                    | too_large:0     | too heavy
          000001 01 02006d 01 0500 80808040 0000                    | too_large:0     | bytes of memory
          0000 81808002 00 00                                       | too_large:4194305 | too many events
          """)
  void eachFaultIsNamed(String bodies, String codeAndLine, String words) {
    Problem problem = TestRuns.problems(run("a.cut", logOf(bodies)), Limits.DEFAULT).getFirst();
    assertThat(problem.message()).contains(words);
    assertThat(problem.code() + ":" + problem.line()).isEqualTo(codeAndLine);
  }

  @Test
  void aLaterVersionAndMisnamedJsonSaySo() {
    byte[] later = EXAMPLE.clone();
    later[7] = 2;
    assertThat(TestRuns.problems(run("a.cut", later, "b.cut", ENDED), Limits.DEFAULT).toString())
        .contains("a later cutcheck", "its name must end in .jsonl");
    assertThat(TestRuns.rejection(run("a.bin", EXAMPLE, "b.jsonl", ENDED)))
        .containsExactly("malformed a.bin:0");
    assertThat(TestRuns.rejection(run("b.cut", EXAMPLE, "b.jsonl", ENDED))).hasSize(1);
  }

  @Test
  void weightsCountAsTheLogsBytesAndAnEventsTextsAsItsLine() throws Exception {
    RunSource manyEmptyEvents = run("a.cut", logOf("0000 e807 00 00"));
    assertThat(Traces.read(manyEmptyEvents, TestRuns.upToLogBytes(1006)).events().count())
        .isEqualTo(1000);
    assertThat(TestRuns.rejection(manyEmptyEvents, TestRuns.upToLogBytes(1005)))
        .containsExactly("too_large a.cut:0");

    // The second event sends three ids with a prefix of four bytes, each to "a".
    RunSource run =
        run("a.cut", logOf("000002 02 02010003 616d6d6d6d 01 040003 0001020000 0400 0400 0000"));
    assertThat(Traces.read(run, new Limits(15, 9, 9, 999, 1 << 20)).messages().count())
        .isEqualTo(3);
    assertThat(TestRuns.rejection(run, new Limits(14, 9, 9, 999, 1 << 20)))
        .containsExactly("too_large a.cut:2");
  }

  @Test
  void aFoldersTapeIsReadButATarsIsNot() throws Exception {
    byte[] whole = logOf("040001 00 00 / 000101 00 00");
    byte[] open = Arrays.copyOf(whole, 22);
    byte[] tape =
        ByteBuffer.allocate(64)
            .order(ByteOrder.LITTLE_ENDIAN)
            .put(hex("89 43 54 50 0d 0a 00 01"))
            .putLong(22L << 24 | 13)
            .putLong(0)
            .put(whole, 22, 13)
            .put((byte) 7)
            .array();
    RunSource folder = run("a.cut", TestRuns.join(open, hex("0102")), "a.cut.tape", tape);
    assertThat(Traces.read(folder).events().count()).isEqualTo(2);
    var packed = new ByteArrayOutputStream();
    Traces.writeTar(folder, packed);
    assertThat(Traces.read(RunSource.ofTar("run", packed.toByteArray())).events().count())
        .isEqualTo(2);

    assertThat(TestRuns.rejection(tarOf("a.cut", open, "a.cut.tape", tape)))
        .containsExactly("truncated a.cut:0");
    assertThat(TestRuns.rejection(tarOf("b.jsonl", ENDED, "a.cut.tape", tape)))
        .containsExactly("truncated a.cut:0");
    assertThat(TestRuns.rejection(run("b.jsonl", ENDED, "a.cut.tape", tape)))
        .containsExactly("truncated a.cut:0");
    assertThat(TestRuns.rejection(run("a.cut", open, "a.cut.tape", Arrays.copyOf(tape, 30))))
        .containsExactly("truncated a.cut.tape:0");
  }

  @Test
  void aTapeContinuesItsLogOrIsJustSpentOrRejectsTheRun() throws Exception {
    byte[] taped = logOf("040001 00 00 / 000101 00 00 / 000201 00 00");
    byte[] open = Arrays.copyOf(taped, 22);
    var records = ByteBuffer.allocate(16 + 3 * 19).order(ByteOrder.LITTLE_ENDIAN);
    records.put(hex("89 43 54 50 0d 0a 00 02")).putLong(9);
    for (int block = 9; block < taped.length; block += 13) {
      records.put((byte) '[').putInt(~5).put(taped, block, 13).put((byte) ']');
    }
    byte[] tape = records.array();
    byte[] torn = TestRuns.join(Arrays.copyOf(tape, tape.length - 1), hex("ff"));
    byte[] closed = logOf("040001 00 00 / 000107 00 00 / 020800 00 00");

    assertThat(Traces.read(run("a.cut", open, "a.cut.tape", tape)).events().count()).isEqualTo(3);
    assertThat(Traces.read(run("a.cut", open, "a.cut.tape", torn)).events().count()).isEqualTo(2);
    for (RunSource stale :
        List.of(
            run("a.cut", closed, "a.cut.tape", tape), tarOf("a.cut", closed, "a.cut.tape", tape))) {
      assertThat(TestRuns.rejection(stale)).containsExactly("truncated a.cut.tape:0");
    }
    RunSource flushed = run("a.cut", logOf("040001 00 00 / 000107 00 00"), "a.cut.tape", tape);
    assertThat(Traces.read(flushed).events().count()).isEqualTo(8);
    byte[] earlier = logOf("020001 00 00");
    assertThat(TestRuns.rejection(run("a.cut", earlier, "a.cut.tape", tape)))
        .containsExactly("truncated a.cut:0");
    assertThat(TestRuns.rejection(tarOf("a.cut", earlier, "a.cut.tape", tape)))
        .containsExactly("truncated a.cut:0");
  }

  private static RunSource tarOf(String name, byte[] bytes, String other, byte[] otherBytes)
      throws Exception {
    var tar = new ByteArrayOutputStream();
    var files = List.of(Archive.Entry.of(name, bytes), Archive.Entry.of(other, otherBytes));
    TarWriter.write(Archive.of(files, () -> {}), () -> {}, tar);
    return RunSource.ofTar("run", tar.toByteArray());
  }

  @Test
  void aRunThatWasStoredWithAnotherFileOfSuchANameOpensAsBefore() throws Exception {
    byte[] notes = "a cut".getBytes(UTF_8);
    byte[] manifest = TestRuns.json("{'processes':{'b':0}}");
    for (RunSource older :
        List.of(
            tarOf("run/b.jsonl", ENDED, "run/x.cut", notes),
            tarOf("run/b.jsonl", ENDED, "x.cut", notes),
            tarOf("b.jsonl", ENDED, "b.cut", notes),
            tarOf("b.jsonl", ENDED, "x.cut.zst", notes),
            tarOf("b.jsonl", ENDED, "x.cut", new byte[0]),
            tarOf("b.jsonl", ENDED, "x.cut.tape", notes),
            tarOf("b.jsonl", ENDED, "x.cut/notes", notes),
            run("b.jsonl", ENDED, "a.cut", EXAMPLE, Manifest.FILE, manifest))) {
      Trace trace = Traces.read(older.asAccepted());
      assertThat(trace.processNames()).containsExactly("b");
      assertThat(trace.warnings()).isEmpty();
    }
    RunSource newer = tarOf("b.jsonl", ENDED, "a.cut", EXAMPLE);
    assertThat(Traces.read(newer.asAccepted()).processNames()).containsExactly("a", "b");
    assertThat(TestRuns.rejection(tarOf("b.jsonl", ENDED, "x.cut", notes)))
        .containsExactly("malformed x.cut:0");
  }
}
