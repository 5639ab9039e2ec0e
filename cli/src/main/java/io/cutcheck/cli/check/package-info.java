/** The commands that answer questions about runs on this machine. */
package io.cutcheck.cli.check;
