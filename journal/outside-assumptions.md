# What we assumed of the JVM and of TOML

## The JVM's exit codes

**Problem.** A JVM that runs out of native memory exits with 1, as a failed verdict does. `-XX:OnError=kill` was meant to prevent that, but it needs
memory for a shell, and does nothing to process 1. A trial start covered only a JVM that can't start. It was the second bug from one cause: the
program and the JVM share their codes.

| option | result |
| --- | --- |
| make the JVM abort instead | not built: it hides the message, and leaves other exits, such as the 3 of `-XX:+ExitOnOutOfMemoryError` |
| **the launcher waits, and the program exits with 100 to 104** | any other code becomes 4, and no trial start is needed |

The launcher passes signals on. It can't pass on SIGKILL, so the JVM looks at its parent ten times a second, and halts once that has changed.
`node`, `cluster`, `view` and `import` give no verdict and are managed by their pid, so there the JVM still takes the launcher's place.

## Its options

- `-Xms` raises the heap's limit, so a container of 512 MiB got a heap of 640. The first size is now a share of memory, which the launcher works out
  to be the same 640 MiB. If it misjudges the memory, only that first size is wrong. Reading the cgroup and keeping `-Xms` would have made the limit depend on our reading.
- `JAVA_TOOL_OPTIONS` is read before the command line, and so lost. Repeating it would load an agent twice, and unsetting it would hide it from
  `import --exec`. The launcher leaves out each default that it names.
- `nproc` obeys `OMP_NUM_THREADS`, and the JVM does not.

## TOML 1.1

Jackson's parser knows only 1.0. tomlj knows 1.1, but I did not try it: a `skew` must stay exact, where TOML's floats are doubles, and every stored suite must
still open, though Jackson accepts 37 invalid files of toml-test. What 1.1 adds is only spelling, so `TomlRespelling` turns it into 1.0 first.
It changes none of toml-test's 208 valid files of 1.0. Of the valid files of 1.1, five are still refused, all for dates and times, which no suite has. No further invalid file is accepted.

## Dependencies

zstd-jni is at the last release on zstd 1.5.7, past its advisories. Left as they are: JUnit 5, since users compile against our extension; Surefire 3.5; the formatter,
whose later versions may reformat old files; and ZooKeeper 3.9.6.
