# Decoded files and abandoned blocks exceeded `--disk-limit`

**Found by** independent testers (`decoded_csv_ignores_disk_limit`, `lost_owner_file_orphans_blocks`).

**Symptom.** Two `.csv.zst` files took 800 MiB at a limit of 64. A worker whose `owner` file was deleted filled a new directory at each restart.

**Cause.** The pool of decoded files had the whole limit for itself, and spared files in use. A directory without an owner counted as another worker's.

**Fix.** A decoded file gets its room before each write, from idle files and then from blocks and spilled data. One without room is decoded again for each read, so
nothing waits. One that can never fit is refused with its size, unless it has at most 4 MiB. A starting worker takes a directory without an owner.

**Tests.** `tests/integration/test_disk_usage.py`.

**Cost.** Such a job now needs the limit, and evicts prepared blocks even if it is then refused. Files that fit only singly take much longer on several threads.
