package io.cutcheck.cli.output;

import io.cutcheck.query.CommandTemplate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** What it takes to make a run again: its tags, and its suite's {@code reproduce}. */
public record RunOrigin(Map<String, String> tags, Optional<CommandTemplate> template) {
  public static final RunOrigin NONE = new RunOrigin(Map.of(), Optional.empty());

  Optional<String> command() {
    return template.flatMap(it -> it.commandFor(tags));
  }

  /** For people. */
  List<String> lines() {
    var lines = new ArrayList<String>();
    if (!tags.isEmpty()) {
      lines.add("tags: " + inWords(tags));
    }
    template.ifPresent(
        it ->
            lines.add(
                command()
                    .map("reproduce: "::concat)
                    .orElseGet(
                        () ->
                            "to be reproduced, it needs the tag "
                                + String.join(" and ", it.missingFrom(tags)))));
    return lines;
  }

  public static String inWords(Map<String, String> tags) {
    return tags.entrySet().stream()
        .map(tag -> tag.getKey() + "=" + CommandTemplate.quoted(tag.getValue()))
        .collect(Collectors.joining(" "));
  }
}
