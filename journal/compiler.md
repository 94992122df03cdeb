# Releasing with Clang

**Problem.** One invalid member of a policy ended every worker with a double free ([the bug](bugs/initializer-double-free.md)). The source was valid C++: if an initializer throws,
GCC destroys a member of an earlier nested aggregate twice. Any parser that fills a struct from throwing calls can have that, and three more candidates were known.

## Options

| Option | Result |
|---|---|
| Rewrite that initializer | Leaves the kind |
| A later GCC | 15.3 and 16.2 fail the tester's probe, like 12.2 and 14.4 |
| Find such initializers by a syntax-tree query | Not built. The condition is obscure: a first reduction with `std::string` as the omitted member of the inner aggregate passed under GCC, and with `std::vector` it fails. A query would have to forbid most nested initializers |
| Clang 22 for every preset | Chosen |

## Measurement

GCC 14.4 (3ef1527e) against Clang 22.1 (f03f7861), alternating, on 16 of 32 vCPUs of an AMD EPYC that ran nothing else. Seconds, as the median and range of four runs of
`bench/main_job.py` and `bench/amounts.py`, with the criterion `euclidean`. All digests were equal.

| Work | GCC | Clang |
|---|---|---|
| 2M x 1,000 with freezing | 1.51 (1.36 to 1.64) | 1.55 (1.53 to 1.56) |
| The same with bins in memory | 0.39 (0.38 to 0.45) | 0.42 (0.38 to 0.50) |
| 6M x 300 on 8 workers, Snappy | 2.37 (2.29 to 2.49) | 2.35 (2.33 to 2.38) |
| 2M x 300 on 8 workers, zstd | 1.40 (1.30 to 1.45) | 1.46 (1.38 to 1.50) |
| 4M x 100, dense weighted amounts in memory | 1.04 (0.91 to 1.18) | 1.09 (0.99 to 1.13) |
| All runs of one round, with their set-up | 44.8 (43.3 to 45.6) | 45.0 (44.6 to 45.7) |
| Their CPU seconds | 351 (331 to 354) | 355 (346 to 363) |

Clang costs about 1% of CPU time. Only the zstd median lies outside GCC's range, by 0.01 s.

## What went wrong

The existing Clang preset always had a sanitizer, which selects the portable counter increment. So nobody had compiled the inline assembly with Clang, which lacks the operand modifier `z`, and the first commit did not build.

## Consequences

- CMake runs `cmake/compiler_check.cc`, and refuses a compiler that fails it.
- The fuzzers now test the release's compiler. The presets `asan` and `clang` became one, so the fuzzers gained UndefinedBehaviorSanitizer, and CI has one build fewer.
- The fuzzers had no seeds, so a run of 5 s had to invent a whole policy. Five now start from the sections of the golden bundles.
- The packaged libraries, such as Arrow, are still built by GCC.
