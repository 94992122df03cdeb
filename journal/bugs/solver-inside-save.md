# The solver of `constraints` ran inside the save, and scoring ignored cancellations

**Found by** an independent tester (`budget_solver_expires_leases`, `cancelled_scoring_blocks_worker`).

**How it showed.** A solve of 10 to 16 CPU seconds made healthy workers lose their leases, and every member repeated it on a thread outside `--threads`.
A cancelled job that scored amounts of 10^7 ± 1 kept a worker's only thread for over 80 s.

**Cause.** `build_output` solved the allocation while a store write counted as pending. No loop with GMP arithmetic tested whether its job had ended.

**Fix.** The solver is the `finalize_tile` of a step of its own, so one member runs it on a thread of the job. Those loops call `check_computation`, which
yields to urgent jobs, counts as progress, and throws once the job has ended on the worker. It does not throw for a new epoch, and the step keeps its solution, so a solve may outlast epochs.

**Tests.** `tests/integration/test_long_computations.py`.

**Cost.** One more step for jobs with `constraints`. A suspension discards a solve. Scoring such amounts is as slow as before.
