package io.cutcheck.cluster.reports;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.cutcheck.cluster.common.Prefixes;
import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.view.digest.BatchDigest;
import io.cutcheck.view.issues.Issue;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Hides the names of runs, batches and suites that a token or a hook may not know. Anybody's runs
 * may be in its batch, anybody's batches in its line, and anybody's suites asked of either. A
 * hidden run loses its tags too. No count or verdict changes.
 */
public record ForeignNames(Prefixes own) {
  /** The fields whose texts are such names, alone or in lists. */
  private static final Set<String> FIELDS =
      Set.of(
          "batch",
          "suite",
          "suites",
          "version",
          "since",
          "first_seen",
          "last_seen",
          "run",
          "runs",
          "some",
          "kept",
          "pinned",
          "warned",
          "unchecked",
          "set_aside",
          "partly_confirmed_runs");

  /**
   * The lists that only lead on to other calls. What those would refuse is left out. Not so a
   * batch's suites, since clients judge it by all but the exploratory ones.
   */
  private static final Set<String> LINKS = Set.of("batches", "checks", "exploratory");

  /** What stands among runs, and is nobody's name. */
  private static final Pattern NAMELESS = Pattern.compile("logs\\+.*|forced\\+rebuild");

  private static final Pattern IN_A_REJECTION =
      Pattern.compile(
          "(?<=^the name |^the batch has this run as |too; delete the run )[\\w.:@-]+(?= has other"
              + " logs| too;|$)");

  /** An answer that is about to be written as JSON. */
  public Object hiddenIn(Object answer) {
    return own.equals(Prefixes.ANY) ? answer : hide(HttpJson.MAPPER.valueToTree(answer), false);
  }

  public BatchDigest hiddenIn(BatchDigest digest) {
    return own.equals(Prefixes.ANY)
        ? digest
        : HttpJson.MAPPER.convertValue(hiddenIn((Object) digest), BatchDigest.class);
  }

  /** A hook's event, whose text and link may name its suites too. */
  public JsonNode hiddenInEvent(JsonNode data) {
    ObjectNode shown = data.deepCopy();
    for (String suite : data.findValuesAsText("suite")) {
      if (!own.cover(suite)) {
        String named = "(?<= of |; )" + Pattern.quote(suite) + "(?= is |: )";
        shown.put("text", shown.path("text").asText().replaceAll(named, Issue.HIDDEN));
        String batchPage = "/#/batches/" + data.path("batch").asText();
        shown.put("link", shown.path("link").asText().replaceFirst("/#/suites/.*", batchPage));
      }
    }
    return hide(shown, false);
  }

  private JsonNode hide(JsonNode node, boolean isName) {
    if (node.isTextual()) {
      String text = node.asText();
      return TextNode.valueOf(
          isName ? shown(text) : IN_A_REJECTION.matcher(text).replaceAll(it -> shown(it.group())));
    }
    if (node instanceof ArrayNode list) {
      for (int i = 0; i < list.size(); i++) {
        // An object in a list of runs has fields of its own.
        list.set(i, hide(list.get(i), isName && list.get(i).isTextual()));
      }
    }
    if (node.get("suites") instanceof ArrayNode suites) {
      suites.removeIf(
          it -> isForeign(it) && node.path("exploratory").valueStream().anyMatch(it::equals));
    }
    for (var field : node.properties()) {
      if (LINKS.contains(field.getKey()) && field.getValue() instanceof ArrayNode links) {
        links.removeIf(this::isForeign);
      }
      if (!"tags".equals(field.getKey()) && !"versions".equals(field.getKey())) {
        field.setValue(hide(field.getValue(), isName || FIELDS.contains(field.getKey())));
      }
    }
    // A command that reproduces a run is made of its tags.
    if (node instanceof ObjectNode about && Issue.HIDDEN.equals(about.path("run").asText())) {
      about.remove("reproduce");
      if (about.get("tags") instanceof ObjectNode tags) {
        tags.removeAll();
      }
    }
    if (node.get("warnings") instanceof ObjectNode byRun) {
      byRun.properties().removeIf(it -> !own.cover(it.getKey()));
    }
    return node;
  }

  private boolean isForeign(JsonNode link) {
    JsonNode name = link.isObject() ? link.path("suite") : link;
    return name.isTextual() && !own.cover(name.asText());
  }

  private String shown(String name) {
    return own.cover(name) || NAMELESS.matcher(name).matches() ? name : Issue.HIDDEN;
  }
}
