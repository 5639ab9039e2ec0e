/** The commands that make runs: by simulation, or from other forms. */
package io.cutcheck.cli.runs;
