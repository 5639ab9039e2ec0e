A simulated mobile network and its 41 nightly questions, written from the contract alone; [the entry](../../blind-system.md) has the figures.
Build with `g++ -std=c++20 -O2 -o handover handover.cpp`; `./handover RUN 101 512 2000000` writes a run (it needs `zstd`), and a last argument `all` adds the bugs.
Check it with `cutcheck check RUN --suite suite.toml --json`.
