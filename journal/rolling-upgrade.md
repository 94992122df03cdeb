# Workers of two releases

Problem: the steps of a job differ between releases, so merging their partial sums could give a wrong policy. Release 0.1.0
checks no release, and cannot be changed.

| Option | Assessment |
|---|---|
| A lease prefix for each release | Not built. Each release would see the other's plans as abandoned, and they would take a job from each other until one is gone |
| The release in the lease name | Not built. 0.1.0 ignores such a name, with the same effect |
| The release in every message (chosen) | Leases stay shared, so a job stays with its members, and any worker reports its progress |

A worker answers another release's poll as a draining worker does, reads that release's replies the same way, and drops its
other messages except the end of a job. 0.1.0 already handles a draining worker, so it needs no change.

The cost: a proposer does not know a worker's release before it polls. While most workers have the other release, a small
job may need several polls, each after a backoff of up to 1.5 s.

`tests/fault/test_upgrade.py` passed against the real 0.1.0 executable, in both directions.
