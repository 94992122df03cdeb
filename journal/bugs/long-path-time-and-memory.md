# A long path took quadratic time and memory

**Found by** an independent tester (`long_path_blocks_shared_input`, `parent_components_exhaust_memory`).

**Symptom.** With a token, a path of 75 KB took 951 MiB. One of 1 MB computed for minutes, which counted as a blocked system call and rejected other users'
jobs.

**Cause.** The prefix check copied the path before each `..`, and the resolved path for each component.

**Fix.** One walk follows the components and checks the location before each `..`. It makes no system call below an absent directory. A job has at most 500,000
paths of 8,192 bytes. A replay may have more paths, because `verify` lists each file.

**Test.** The tests of paths in `tests/integration/test_unbounded_requests.py`.
