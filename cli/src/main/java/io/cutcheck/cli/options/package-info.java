/** Options and arguments that several commands share. */
package io.cutcheck.cli.options;
