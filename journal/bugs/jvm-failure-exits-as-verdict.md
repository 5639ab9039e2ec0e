# A JVM that could not start exited with a verdict's code

## How it showed

With an option of Java 8 in `JAVA_OPTS`, or under `ulimit -v`, every command exited 1.

## Cause

The launcher becomes the JVM, whose own code for a failure is 1.

## Fix

The launcher first starts the JVM with the same options and `--dry-run`, and exits 4 if that fails. It still becomes the JVM then, so its
pid is the node's. A JVM that later dies of a fatal error, such as a lack of native memory, kills itself (`-XX:OnError`), so its code is 137
and not 1.

## Test

`scripts/test-launcher`.

## Cost

About 0.1 s at each start (one measurement, on a busy machine). An agent in the options is loaded twice. With a debugger (`jdwp`) there is
no trial.

## Review

With the trial start taken out of the launcher, `scripts/test-launcher` failed at "an option in JAVA_TOOL_OPTIONS that Java refuses is no verdict", with exit code 1.
