# All checks on 8 cores

**Problem.** `.ci/run` took about 41,000 CPU-seconds on a 32-core machine, which is 86 minutes on 8 cores, against a limit of 90. Three builds and clang-tidy
were 22,000 of them. On the 8-core machine a source file took about 1.5 times as long again.

**Where the time went.** `-ftime-trace` on 16 random source files: 9.5 s each, of which 85% was the front end, mostly parsing the standard library, fmt,
nlohmann/json and Protocol Buffers, and instantiating their templates.

| Option | Result |
|---|---|
| Precompile those headers (chosen) | 3.9 s for each of the same files. The program builds in 52 core-minutes |
| Precompile the generated message header too | Not chosen: each new field would rebuild every file of eight components |
| Compile each directory as one unit (chosen for the sanitizers and clang-tidy) | It needed 13 renames of file-local names. The release build stays file by file, so that its code and its incremental builds do not change |
| Batches of 16 files instead of directories | Not tried: a new file would move the batches' borders, and so make unrelated names collide |
| Run fewer tests | Not needed. No test was removed, moved out or loosened |

**A wrong guess.** The simulations were expected to dominate the tests. Those of 1,000 workers take 12 core-minutes, and the others and the unit tests about as much.
The end-to-end tests take about 1 CPU-second each, much of it in starting processes, and wait for 2 to 3 times as long. So 8 of them run at once on 8 cores, instead of 4.

**One run on 8 cores,** with the release build cached and some other work beside it: the unit, integration and fault tests took 52 minutes and 12,400 CPU-seconds.
Beside them, the `tsan` build took 1,960 CPU-seconds and `make lint` 2,160. The tests left the background stages few cores, and with three jobs each the `asan` build
would have ended long after the others. So those stages now run in turn, each with all jobs. A run from empty caches was not timed; the stages add up to about 75 minutes.

The unity build also broke the link of the mutation tests, which replace single objects of a library. Only the release preset runs them, so the others no longer build them.

**Costs.** A precompiled header names its inputs by absolute paths, so checkouts in different directories no longer share ccache entries. A missing `#include` of one of
those headers goes unnoticed. `misc-unused-using-decls` ignores included files, so `make lint` runs it once more on the files that have such declarations.
