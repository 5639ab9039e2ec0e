package io.cutcheck.cluster.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.http.Routes.Route;
import java.net.URLEncoder;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpURI;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.http.UriCompliance.Violation;
import org.eclipse.jetty.http.pathmap.MappedResource;
import org.eclipse.jetty.http.pathmap.PathMappings;
import org.eclipse.jetty.http.pathmap.UriTemplatePathSpec;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.URIUtil;

/** Finds a request's route with Jetty's URI templates, or answers 404 or 405. */
final class Router {
  /** Jetty leaves it to this class to refuse such paths, since one may be meant for a batch. */
  static final UriCompliance PATHS =
      UriCompliance.DEFAULT.with(
          "ODD_PATHS",
          Violation.AMBIGUOUS_EMPTY_SEGMENT,
          Violation.AMBIGUOUS_PATH_ENCODING,
          Violation.AMBIGUOUS_PATH_PARAMETER,
          Violation.AMBIGUOUS_PATH_SEGMENT,
          Violation.AMBIGUOUS_PATH_SEPARATOR,
          Violation.BAD_UTF8_ENCODING,
          Violation.ILLEGAL_PATH_CHARACTERS,
          Violation.SUSPICIOUS_PATH_CHARACTERS,
          Violation.TRUNCATED_UTF8_ENCODING);

  private final PathMappings<Map<String, Route>> byPath = new PathMappings<>();
  private final Route upload;

  Router(Routes routes) {
    var byPattern = new LinkedHashMap<String, Map<String, Route>>();
    for (Route route : routes.all()) {
      byPattern.computeIfAbsent(route.pattern(), _ -> new TreeMap<>()).put(route.method(), route);
    }
    byPattern.forEach(
        (pattern, byMethod) -> byPath.put(new UriTemplatePathSpec(pattern), byMethod));
    upload = byPattern.getOrDefault(UploadRoutes.PATTERN, Map.of()).get("PUT");
  }

  /**
   * A request's target in a form that Jetty reads. It would refuse an upload whose name it can't
   * decode before any token is seen, and the batch would never hear of that run. Escaped, the name
   * is as illegal as before, and is refused by the route.
   */
  static String readable(String method, String target) {
    if (!"PUT".equals(method) || !target.startsWith(UploadRoutes.FOLDER) || isReadable(target)) {
      return target;
    }
    int query = target.contains("?") ? target.indexOf('?') : target.length();
    String name = target.substring(UploadRoutes.FOLDER.length(), query);
    return UploadRoutes.FOLDER + URLEncoder.encode(name, UTF_8) + target.substring(query);
  }

  private static boolean isReadable(String target) {
    try {
      return HttpURI.from("PUT", target).getViolations().stream().allMatch(PATHS::allows);
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  /** Also gives the call the values of the template's variables. */
  Route route(Request request, HttpCall call) {
    String path = request.getHttpURI().getPath();
    List<MappedResource<Map<String, Route>>> matches = byPath.getMatches(path);
    String violation =
        request.getHttpURI().getViolations().stream()
            .filter(it -> !UriCompliance.DEFAULT.allows(it))
            .map(Violation::getDescription)
            .findFirst()
            .orElse(null);
    Route put = matches.isEmpty() ? null : matches.getFirst().getResource().get("PUT");
    if ((put != upload || violation != null)
        && isUploadToBatch(request, call)
        && (put == null || violation != null || hasLogs(request, call))) {
      // Its route refuses the name, and tells the batch.
      call.bind(Map.of("run", path.substring(UploadRoutes.FOLDER.length())));
      return upload;
    }
    if (violation != null) {
      throw new HttpProblem(400, violation);
    }
    if (matches.isEmpty()) {
      throw HttpProblem.notFound("such call; /openapi.json lists them");
    }
    Map<String, Route> byMethod = matches.getFirst().getResource();
    Route route = byMethod.get(request.getMethod().equals("HEAD") ? "GET" : request.getMethod());
    if (route == null) {
      call.header("Allow", String.join(", ", byMethod.keySet()));
      throw new HttpProblem(405, "this path takes " + String.join(" or ", byMethod.keySet()));
    }
    var values =
        new HashMap<>(((UriTemplatePathSpec) matches.getFirst().getPathSpec()).getPathParams(path));
    // Decoding would drop what follows a semicolon, and so let a bad name pass for a good one.
    values.replaceAll((_, value) -> URIUtil.decodePath(value.replace(";", "%3B")));
    call.bind(values);
    return route;
  }

  /** Such as one whose name is empty, or has a slash. */
  private boolean isUploadToBatch(Request request, HttpCall call) {
    String path = request.getHttpURI().getPath();
    return upload != null
        && request.getMethod().equals("PUT")
        && path.startsWith(UploadRoutes.FOLDER)
        && !NameRule.isValid(path.substring(UploadRoutes.FOLDER.length()))
        && call.batch().isPresent();
  }

  /**
   * A pin or a check has no body and no source, so a call with either was meant as an upload. A
   * parameter that can't be read may be a source.
   */
  private static boolean hasLogs(Request request, HttpCall call) {
    return request.getLength() > 0
        || request.getHeaders().contains(HttpHeader.TRANSFER_ENCODING)
        || call.isBadlyEncoded()
        || call.parameter("from").isPresent();
  }
}
