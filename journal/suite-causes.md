# The causes of the shipped suites

**Problem.** A bug should open few fingerprints, and none that a different bug needs in order to fail the gate.

## Rules

| rule | why |
| --- | --- |
| a cause is one of a few fixed sentences, chosen by the state | a label may hold an id, and a cause's value is not scrubbed as the default key is |
| what chooses it is a fault by itself | "a replica has lost entries" was tried first. A healthy replica loses unsynced entries in a crash, so by reading, chance would pick the key. It now asks for an entry that the replica had committed |
| the stronger property follows from the weaker | `register_in_every_schedule` fails in every run with the clients' logs alone. If the others followed from it, one mute would hide them all |
| no property follows from a premise | a premise tends to fail in every run, or in none |
| only a direct consequence follows | a double vote that elects no second leader explains nothing else, so only `raft_election_safety` follows from it |
| the default key stays where it names the faulty event | conservation and linearizability. Without labels, no cause tells a refund from a restart that restores a balance |

A stale get and a lost write look alike to clients that only put and get. So `register_keeps_its_writes` asks without the gets, which no stale get can break. It needs
compare-and-sets to say more than `register_keeps_its_word`; otherwise the labels of the answers must tell the two apart.

## Planted bugs

`SimulatedCausesTest` plays 60 runs of each bug. An open bug *excuses* another if it has all of that one's fingerprints.

| suite | bugs found | most fingerprints of one | excuses |
| --- | --- | --- | --- |
| Raft | 15 | 3 | a corrupt snapshot and three ways to trust a heartbeat, among each other in 5 pairs; voting for any log excuses a skipped consistency check |
| two-phase commit | 9 | 3 | committing on the first yes and on silence, each the other |
| isolation | 6 | 4 | no validation excuses validating only writes; an empty restart excuses both |
| registers | 9 | 4 | three ways to apply a refused request, each other; an empty restart excuses a stale read and a silently dropped put |
| money | 5 | 2 | none |
| deadlock, and its detector | 2 and 3 | 2 | none |

The table is of these seeds. Longer nights open rare fingerprints too: with 150 runs, an empty restart also had the one of an old snapshot. A known stale read excused no other bug.

On etcd's Raft, 60 runs each, `raft.toml` gave one fingerprint to a vote that is not synced (5 runs) and another to a snapshot without its table of duplicates (38 runs).

## Cost

A cause is evaluated by the checker, within steps in proportion to the run. Three first drafts ran out on 300,000 events, and would have fallen back to the default key:
two commits that read and write one version, every commit of a Raft leader, and whether each transaction was answered. The first now starts from a commit whose
two versions are far apart, the second looks at each replica's highest commit, and the third is a constant. The two new questions on registers add 1.2 s to 100,000 operations.
