package io.cutcheck.cluster.http;

import io.cutcheck.cluster.http.Routes.Route;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.eclipse.jetty.http.pathmap.MappedResource;
import org.eclipse.jetty.http.pathmap.PathMappings;
import org.eclipse.jetty.http.pathmap.UriTemplatePathSpec;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.URIUtil;

/** Finds a request's route with Jetty's URI templates, or answers 404 or 405. */
final class Router {
  private final PathMappings<Map<String, Route>> byPath = new PathMappings<>();

  Router(Routes routes) {
    var byPattern = new LinkedHashMap<String, Map<String, Route>>();
    for (Route route : routes.all()) {
      byPattern.computeIfAbsent(route.pattern(), _ -> new TreeMap<>()).put(route.method(), route);
    }
    byPattern.forEach(
        (pattern, byMethod) -> byPath.put(new UriTemplatePathSpec(pattern), byMethod));
  }

  /** Also gives the call the values of the template's variables. */
  Route route(Request request, HttpCall call) {
    String path = request.getHttpURI().getPath();
    List<MappedResource<Map<String, Route>>> matches = byPath.getMatches(path);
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
}
