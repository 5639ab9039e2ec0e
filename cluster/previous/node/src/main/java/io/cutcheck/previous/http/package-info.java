/**
 * The HTTP API, the same on every node. {@link io.cutcheck.previous.http.Routes} is the table of
 * calls; each {@code *Routes} class adds its own, and only translates between HTTP and the parts
 * that do the work.
 */
package io.cutcheck.previous.http;
