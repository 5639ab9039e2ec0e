# `import otlp --exec` exited 0 after killing its command

## How it showed

After SIGTERM the half of a test that had been exported became a sealed run, with exit code 0.

## Cause

Only a command that ended by itself had its exit code looked at.

## Fix

A signal before the end of the command gives exit code 4 and an unsealed run, whatever the command then exits with. A command that something
else killed (a code over 128) leaves the run unsealed too.

## Test

`ImportCommandTest.aSignalEndsListeningAndTheRunIsSaved`, which used to require the wrong 0.

## Cost

A command that is meant to be ended by Ctrl-C now gives 4. Run it beside a plain `--listen`.

## Review

With SIGHUP, with a command that traps SIGTERM and exits 0, with one that exits 0 just after the signal, and with one that gets SIGKILL, the import exited 4 and `check --strict` 2.
SIGKILL for the listener [is another matter](otlp-acknowledged-run-not-written.md#review).
