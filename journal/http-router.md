# The HTTP router

1.0 matched paths with a loop of its own. Jetty, which already serves the API, has URI templates and a table that finds the best
match (`UriTemplatePathSpec`, `PathMappings`), so `Router` now uses those, and adds only the choice by method. That takes no new
dependency. A framework such as Javalin or Jersey would also have replaced the table of routes, but brings the servlet API and more, and
uploads and cancellation need Jetty's own request and connection. Neither was built, and nothing was timed.
