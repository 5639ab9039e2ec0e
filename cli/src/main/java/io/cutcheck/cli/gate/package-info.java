/** The commands that tell new failures from known ones. */
package io.cutcheck.cli.gate;
