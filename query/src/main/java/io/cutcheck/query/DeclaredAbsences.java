package io.cutcheck.query;

import static java.util.stream.Collectors.joining;

import io.cutcheck.query.Expr.Domain;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What a suite allows a run to lack, as far as one query mentions it. A verdict carries this, so
 * that {@code verify} needs no suite.
 */
public record DeclaredAbsences(SortedMap<String, UnsetType> unset, SortedSet<String> unseen) {
  private static final String UNSET = "unset";
  private static final String UNSEEN = "unseen";
  private static final PreparedForms.Form<Set<String>> MENTIONED = DeclaredAbsences::mentionedIn;

  public static DeclaredAbsences of(Question question) {
    var declared = new DeclaredAbsences(new TreeMap<>(), new TreeSet<>());
    if (question.unset().isEmpty() && question.unseen().isEmpty()) {
      return declared;
    }
    Query query = question.query();
    Set<String> byParameter = UnsetParameters.strings(query, question.unset());
    Set<String> mentioned = query.additions().mentioned();
    mentioned.addAll(query.prepared().get(MENTIONED, query.predicate()));
    query.additions().derived().forEach(it -> mentioned.remove(it.name()));
    for (String text : mentioned) {
      if (question.unset().get(text) instanceof UnsetType type) {
        declared.unset.put(text, type);
      }
      if (question.unseen().contains(text) || byParameter.contains(text)) {
        declared.unseen.add(text);
      }
    }
    return declared;
  }

  /**
   * @throws IOException if the verdict has them in no form that a suite could
   */
  public static DeclaredAbsences in(Verdict verdict) throws IOException {
    var declared = new DeclaredAbsences(new TreeMap<>(), new TreeSet<>());
    if (verdict.details().get(UNSET) instanceof Json json) {
      declared.unset.putAll(
          JsonReader.parse(json.toBytes(), reader -> reader.map(UnsetType::readSample)));
    }
    if (verdict.details().get(UNSEEN) instanceof Json json) {
      declared.unseen.addAll(
          JsonReader.parse(json.toBytes(), reader -> reader.list(JsonReader::string)));
    }
    return declared;
  }

  public Question appliedTo(Question question) {
    return question.withUnset(unset).withUnseen(unseen);
  }

  /** As details of a verdict. */
  Map<String, Json> details() {
    Map<String, Json> details = new TreeMap<>();
    if (!unset.isEmpty()) {
      details.put(
          UNSET,
          new Json.Raw(
              unset.entrySet().stream()
                  .map(it -> Json.quote(it.getKey()) + ":" + it.getValue().jsonSample())
                  .collect(joining(",", "{", "}"))));
    }
    if (!unseen.isEmpty()) {
      details.put(UNSEEN, Json.strings(unseen));
    }
    return details;
  }

  /** The names of variables, maps and fields, and the texts of literals. */
  static Set<String> mentionedIn(Expr predicate) {
    Set<String> texts = new HashSet<>();
    predicate.descendants().forEach(it -> addOwn(it, texts));
    return Set.copyOf(texts);
  }

  private static void addOwn(Expr expr, Set<String> texts) {
    expr.column().ifPresent(texts::add);
    switch (expr) {
      case Expr.StringLiteral it -> texts.add(it.value());
      case Expr.IntegerLiteral it -> texts.add(Long.toString(it.value()));
      case Expr.InList it -> it.literals().forEach(literal -> addOwn(literal, texts));
      case Expr.Aggregate it ->
          it.clauses().forEach(clause -> texts.addAll(mapOf(clause.domain())));
      default -> {}
    }
  }

  private static List<String> mapOf(Domain domain) {
    return switch (domain) {
      case Domain.PresentKeys it -> List.of(it.map().map());
      case Domain.AllKeys it -> List.of(it.map());
      default -> List.of();
    };
  }
}
