# What no release can repair after a rollback or a restore

## An old program and a newer inventory

`evaluate`, `report`, `diff` and `export POLICY` of 0.5.0 and 0.6.0 list the jobs with the policy's digest, and fetch their inventories. Those programs cannot change, so only the stored objects can.

| Option | Verdict |
|---|---|
| Give the outcome object version 4 | The old program skips the job, and the commands work. But its workers then answer neither `status` nor `result` for any new job: a client behind a load balancer fails during each rolling upgrade, and a rollback hides all new results |
| The same, only for a policy that an earlier release has computed | Still hides acknowledged results, costs each job a listing, and does not help if the old release computes the policy second |
| Name an inventory of the old format in the outcome | The old `export` would write a bundle with the wrong reader version, whose replay may differ |
| **Give every copy of the inventory its object version** | Chosen. The commands exit with 2 and "upgrade exactsplit", not with 1 and the message of a corrupt object |

An old worker derives the listing and the status from the same record and outcome. So it either shows the job's result, and its client then asks for the inventory, or shows neither.
"Any worker answers `status`, `result` and `cancel`" and "the old commands work" cannot both hold, and I kept the first. `rollback_breaks_results_of_0_5` therefore still exits with 1, now with the true message.
These options were compared from the source, not built.

Jobs of a later release stay unfinished after a rollback for the same reason: the old program can only run them by its own rules, or leave them. It can cancel them.

## Restores

| Limit | Two situations that look the same | Their right answers |
|---|---|---|
| A restore loses later jobs and results | A store restored from a backup, and one that had no later job. All workers have restarted | The result, and 404 |
| A restore revives a revoked token | The same two stores, with and without a later revocation | A denial, and access |
| A restored `apply` job with `_SUCCESS` is cancelled during an outage of its output | A restored store without the `commit`, and one whose job never committed. The output cannot be read | `succeeded`, and `cancelled`. Waiting in both would make no job cancellable during an outage |

Running workers could write back the revocations that they remember, but a restore usually follows the loss of machines, and a protection that depends on which process survived cannot be promised.
