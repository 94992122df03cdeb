# The Python client runs the program's commands

**Problem.** `Client` could only train. Evaluating, applying, exporting and verifying on a cluster needed a shell.

**Decision.** Those methods run the program with `--cluster`, and the local calls share them (`python/exactsplit/commands.py`). Requests to the HTTP API would have repeated the
command line's checks of policies, outputs and training rows in a second language.

Seconds, as the range of three runs on 4 cores of a busy machine. The cluster has one worker with cached bins. Local calls start their own.

| Call | 20,000 x 30 | 2M x 30 | 250,000 x 1,000 |
|---|---|---|---|
| `Client.run_job` | 0.05 to 0.07 | 0.16 to 0.21 | 0.72 to 0.89 |
| `run --cluster` | 0.06 | 0.16 | 0.69 to 0.76 |
| `Client.evaluate_policy` | 0.07 to 0.08 | 0.30 to 0.31 | 1.78 to 1.84 |
| `evaluate --cluster` | 0.07 to 0.08 | 0.32 | 1.82 to 1.96 |
| `run_local_job` on files | 0.11 to 0.13 | 0.26 to 0.34 | 1.23 to 1.62 |
| The same on pandas, Arrow or Polars, in files of 250,000 rows | 0.12 to 0.14 | 0.40 to 0.47 | 2.14 to 4.33 |

The worst gap was a wide table in memory: one thread wrote its only file. With at most 2^25 cells in a file, alternated with the old size and with equal digests:

| Table | Before | After |
|---|---|---|
| pandas | 2.42, 2.47, 2.35 | 1.87, 1.71, 1.75 |
| Arrow | 2.60, 2.16, 2.33 | 1.58, 1.40, 1.76 |
| Polars | 2.59, 2.44, 2.26 | 1.69, 1.44, 1.56 |
