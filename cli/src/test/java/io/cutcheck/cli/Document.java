package io.cutcheck.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A Markdown file of the repository, as the tests see it. */
record Document(String path, String text) {
  private static final Pattern FENCE = Pattern.compile("(?ms)^```([^\n]*)\n(.*?)^```$");

  /**
   * A fenced block. Its tags are the words after the backticks: its language, and what it is for.
   */
  record Block(List<String> tags, String text) {
    /** What follows {@code key=} in a tag. */
    Optional<String> value(String key) {
      return tags.stream()
          .filter(tag -> tag.startsWith(key + "="))
          .map(tag -> tag.substring(key.length() + 1))
          .findFirst();
    }
  }

  static Document read(String path) throws IOException {
    return new Document(path, Files.readString(Ran.REPOSITORY.resolve(path)));
  }

  List<Block> blocks() {
    return FENCE
        .matcher(text)
        .results()
        .map(fence -> new Block(List.of(fence.group(1).split(" ")), fence.group(2)))
        .toList();
  }

  Stream<String> blocksTagged(String tag) {
    return blocks().stream().filter(block -> block.tags().contains(tag)).map(Block::text);
  }

  /** The relative links outside fenced blocks, without their fragments. */
  List<String> links() {
    return Pattern.compile("]\\(([^):#\\s]+)(#[^)]*)?\\)")
        .matcher(FENCE.matcher(text).replaceAll("").replaceAll("`[^`\n]*`", ""))
        .results()
        .map(link -> link.group(1))
        .toList();
  }
}
