package io.cutcheck.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.log.columns.ColumnStream;
import io.cutcheck.log.columns.EventColumns;
import java.io.ByteArrayOutputStream;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class ColumnStreamTest {
  private final ByteArrayOutputStream out = new ByteArrayOutputStream();

  /** What {@code submit} stores depends on these bytes, and so does whether two logs are one. */
  @Test
  void theSameCallsAlwaysGiveTheseBytes() throws Exception {
    ColumnStream log = new ColumnStream(out, 0);
    EventColumns event = log.event();
    event.set(event.text("up"), EventColumns.BOOLEAN, 0);
    log.endInit();
    event.timestamp("1.5");
    event.send(event.id("m1"), event.text("b"));
    log.endEvent();
    event.timestamp(2);
    event.set(event.text("up"), EventColumns.BOOLEAN, 1);
    log.endEvent();
    log.finish(true);

    assertThat(HexFormat.of().formatHex(out.toByteArray()))
        .isEqualTo(
            "894355540d0a000100"
                + "11000000a84bd99d0100000104007570010801000100000000"
                + "2e0000009e1e5a7b0200020302010000016d62757003"
                + "000102020002010002000105000400010200020004000200"
                + "0801020104000200");
  }

  @Test
  void aSecondTypeInOneBlockIsRefused() throws Exception {
    EventColumns event = new ColumnStream(out, 0).event();
    event.remove(event.text("m"), event.key(1));
    event.put(event.text("m"), event.key(2), EventColumns.INTEGER, 1);

    assertThatThrownBy(() -> event.put(event.text("m"), event.key(3), EventColumns.BOOLEAN, 1))
        .hasMessage("m had another type");
    assertThatThrownBy(() -> event.set(event.text("m"), EventColumns.INTEGER, 1))
        .hasMessage("m had another type");
  }
}
