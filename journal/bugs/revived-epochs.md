# An evicted worker began its old epoch again and again

**Found by** a developer who repeated the overloaded run of 1,008 workers. The 42 workers of one machine began epoch 1 625 times, and one batch of events took 94 s.

**Cause.** All 62 peers answered each heartbeat of an earlier epoch with the whole plan. The evicted worker parsed one copy and discarded its participant, so the next copy created another.
A late copy of an older plan made it a member again, and its heartbeats fetched more plans.

**Fix.** Peers answer with their epoch, and the worker asks one of them for the plan. For 20 failure timeouts it then ignores earlier plans, unless a poll has created a participant and the plan is not the one that it left.
The first version had no such exception to the poll, and failed its test: a paused worker always has a poll in its socket.

**Test.** `OverloadTest.SendsOnePlanToEvictedWorkerThatHasMissedIt` and `test_evicted_worker_ignores_late_copy_of_its_plan`.

**Cost.** A worker that missed a plan gets it one round trip later.
