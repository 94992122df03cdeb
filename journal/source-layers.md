# Source layers and reader rules

**Problem.** 26 pairs of directories included each other, and `reader_version` was compared with a literal on 64 lines in 25 files.
Each new reader version or table format would have added to both.

**Layers.** Most cycles had one shape: a directory held both the vocabulary of its children and the facade over them, as `input/`,
`jobs/`, `protocol/` and `worker/process/` did. Moving the vocabulary down, into `input/cells`, `jobs/policy`, `protocol/core` and
`worker/runtime`, left 5 of the 26 pairs. Each of those was one declaration in the wrong header.

| Check | Result |
|---|---|
| One CMake library for each directory | Rejected: all share one include root, so it checks links and not includes |
| No cycle in the include graph | Rejected: it names a cycle, but not the edge that is wrong |
| One ordered list, `src/layers.txt` | Chosen: it names the offending include, and replaces the table in the manual |

The list does not see calls through a lower header that an upper file defines. `create_program` and `get_program_traits` are
declared in `step/` and defined beside the table of kinds in `jobs/`.

**Reader rules.** A rule is a named constant with its first and last version. An enumeration with a separate table would have named
each rule twice. The rules have their own header, because `job.h` reaches most source files, and a new rule would rebuild them all.

**S3 clients.** The input's client is passed with the data directory, in `InputStorage`. The stores' client is still a global, which only
`store/store.cc` uses.

**Counts.** Before is 72b89bba. Fields are a class's own, without those of its parts.

| Figure | Before | Release 0.6.0 |
|---|---|---|
| Pairs of directories that include each other | 26 | 0 |
| Lines that compare `reader_version` with a literal version | 66 | 0. Six compare it with a release's named version, to read that release's objects |
| Files that match the [pattern of the class layout](statistic-interface.md) | 31 | 2 |
| Lines that name the input's global S3 client | 26 | 0 |
| Fields of `Proposer`, `JobLoader` and `JobHost` | 39, 28, 27 | 11, 11, 14 |
