/** The commands that serve: a node, a worker, or the page for local runs. */
package io.cutcheck.cli.server;
