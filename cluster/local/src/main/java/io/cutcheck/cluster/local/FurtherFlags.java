package io.cutcheck.cluster.local;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The flags that a user has given for a local cluster's nodes: the words of each, by its name. */
record FurtherFlags(Map<String, List<String>> byName) {
  static FurtherFlags of(List<String> words) {
    var byName = new LinkedHashMap<String, List<String>>();
    String name = "";
    for (String word : words) {
      name = word.startsWith("--") ? word.split("=", 2)[0] : name;
      byName.computeIfAbsent(name, _ -> new ArrayList<>()).add(word);
    }
    return new FurtherFlags(byName);
  }

  /** One that is not given again stays. Without its {@code --retention}, runs would be deleted. */
  FurtherFlags with(List<String> newer) {
    var all = new LinkedHashMap<>(byName);
    all.putAll(of(newer).byName);
    return new FurtherFlags(all);
  }

  List<String> words() {
    return byName.values().stream().flatMap(List::stream).toList();
  }
}
