# Which runs a folder holds

**The problem.** [Trying the gate](trying-the-gate.md#the-second-attempt) left two false passes in `submit FOLDER`. A run's folder and its tar counted as two runs, so a short batch looked whole.
And hosts that each write `app.jsonl` were checked one by one. Both have one cause: repeated names of logs were taken for proof of separate runs. [The rule](../docs/http.md#a-folder-of-runs) now asks for more.

## Runs or hosts

| option | why not, or why |
| --- | --- |
| always make the user say it, with `'night/*'` | the only certain way, and now the way out of each refusal. As the only way, it would refuse a plain folder of seeds |
| a manifest in each run | most harnesses seal with `end` lines |
| message ids that repeat between folders | hosts that count from 1 repeat them too, and runs with random ids don't |
| check both readings, and refuse if they differ | two healthy runs have two leaders between them |
| a sign of whole runs, or a refusal | tried first: numbered names, a manifest, or messages within the folder, with names of machines counting against it. `east/` and `west/` with a manifest each still passed one by one, and each new machine's name needed a new word |
| **the names or the number say so, or a refusal** | chosen. No content is a sign of runs, since hosts can have the same bytes |

The list of words is now of those that allow, so one that is missing costs a refusal and no false pass. A manifest is no sign, since a host's agent can write its own.
`--runs` describes the batch and not the folder: three runs of three hosts each, sent one by one, would match it. So it counts only from 20 on, and for a command's only argument.
What remains is a false declaration, such as hosts that are all called `seed-N` and have logs of one name, or 20 or more hosts in a batch of exactly as many runs, with no message between hosts.
For a while names alone were enough, and a review found that `sim1/n1.jsonl` beside `sim2/n2.jsonl` then passed as two runs. Such entries must now share a process.

The price is that small folders with other names, such as `scenario-a`, need `'night/*'`. A folder `logs`, an `index.jsonl`, a visible `.snapshot`, or `upgrade-old` beside `upgrade` must be moved, or left out by the shell's own `night/*`, since each may be a run that has gone wrong.

## Copies

Equal logs alone were not taken for a copy: two seeds of a small simulation can give the same logs, and their night would be short for good. It would also read every run once more.
So only links, and names that differ by a suffix such as `.tar`, are compared. A copy that can't be read, such as a `.tar.gz`, is sent and rejected, since it might hold anything.

Looking for more of the kind found a night whose first tar had been unpacked in place. It was one run, and its other tars were ignored. That is refused now.
The first fix compared only plain tars, as wholes. It missed compressed ones, which are those that people unpack, and refused a run beside its own hosts' tars. Now each log in any archive is compared with the folder's.
To refuse every archive would be simpler, but runs keep their core dumps so. After 64 MiB of other files, and for formats such as xz, only the archives' names decide.
A run that the user names and that keeps an archive of older logs was refused for a while. The format says that other files are ignored, so it is now taken, with a line that names the archive.

`check` needed no change. It never takes a folder for several runs, and counts none towards a whole. It ignores a tar beside a run's logs, as the format says.
