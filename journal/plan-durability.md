# Plans need no durability barrier

The project's own notes listed the missing barrier on S3 as a known bug (K15). No script showed harm, and nothing was changed.

A power loss of MinIO can remove the latest plans and the pin, if no later put was durable. Each consequence is handled:

| Lost | Consequence |
|---|---|
| A plan, and all its members | The job resumes from an earlier plan or from none. Checkpoints name their record, inventory, release and cluster shape, so only fitting ones are used |
| A plan whose members live | The store can accept a second plan of that epoch. Messages carry their plan's digest, so sums of two plans never merge, and a heartbeat of the other plan starts an epoch |
| The pin too | The files are listed again, as after a crash before the pin. A member whose next plan has another inventory discards its state |

No client is told of a plan or a pin as durable. The outcome's put has a barrier, and it decides between two groups that both finish.
A barrier would not remove these cases either, because a restore from a backup loses plans in the same way.

`RecoveryTest.FinishesWhenMembersAdoptDifferentPlansOfOneEpoch` covers the second row, and the simulation's random faults remove the latest plan
(`lose_plans_until`). `tests/fault/test_random_restores.py` removes plans and pins under running workers on MinIO. A real power loss was not tried.
