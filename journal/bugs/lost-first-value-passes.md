# `import jepsen --initial` passed a register that had lost its first value

**What happened.** A key that read nil before anything showed another value was taken never to have been created, whatever `--initial` said.
So `--initial 5` passed a store that answered nil to every read, and one in which key 2 held 5 while key 1 was gone. It passed `--strict` too, since the import's note was not stored.

**Why.** Knossos's 120 register histories have a model that starts at 0, and 89 of the valid ones read nil. The excuse for those was given to every history.

**What those 89 hold.** Each has one register, no keys, the first value 0, and an acknowledged write. Each is linearizable if the register starts as nil.

| rule | |
| --- | --- |
| nil can't be read once a write has certainly taken effect | held already: a register that starts as nil never returns to it. It says nothing of the time before |
| `--initial` is always the first value | right by the definition, and fails those 89. **Chosen in the end** |
| refuse a history that reads nil first | refuses the same 89 |
| `--initial` is the first value, unless the history is of just that kind; and then the run keeps a doubt | chosen at first. A lost 0 still exited 0 |

**What can't be told.** `read nil; write 1; read 1`, with `--initial 0`, is how the valid `mongodb-v0-ack-rollback-2` begins. It is also what a register gives that held 0 and lost it before the first read.
The input is the same, so no rule passes one and fails the other. Nothing but the public labels made 0 differ from 5, so the exception is deleted.

**Cost.** With Knossos's `--initial 0`, exactly those 89 public histories now fail. Without that option, which is what their stores did, all 120 get upstream's answer.

**Tests.** `ImportJepsenTest` has other first values, keys, a register that is never written, and a lost 0.
