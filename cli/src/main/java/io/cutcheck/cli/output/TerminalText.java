package io.cutcheck.cli.output;

import io.cutcheck.cli.TextFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Rows reach a file or a pipe as they are, and a terminal without their control characters. */
public final class TerminalText {
  private static final int TYPE_BITS = 0xF000;
  private static final int CHARACTER_DEVICE = 0x2000;
  private static final boolean IS_SHOWN = isOutputADevice();

  private TerminalText() {}

  public static String of(String rows) {
    return IS_SHOWN ? TextFormat.printable(rows) : rows;
  }

  /** Java has a console only if the input is a terminal too. */
  private static boolean isOutputADevice() {
    try {
      int mode = (int) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode");
      return (mode & TYPE_BITS) == CHARACTER_DEVICE;
    } catch (IOException | UnsupportedOperationException _) {
      return TerminalColors.isTerminal();
    }
  }
}
