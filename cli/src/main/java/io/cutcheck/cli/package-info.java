/** The command line: arguments and presentation. */
package io.cutcheck.cli;
