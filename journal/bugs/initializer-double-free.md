# An invalid policy ended every worker

**Found by** an independent tester (`policy_value_aborts_workers`).

**How it showed.** A policy whose `allocation.leaves[N].value` was `"120.50"` aborted the worker with `double free detected`. The client then tried the next worker, and ended all three.

**Cause.** GCC's code for a nested braced initializer frees a member twice if a later initializer throws. The fuzzers were built with Clang, and could not see it.

**Fix.** [Clang builds the release](../compiler.md), and CMake refuses a compiler with the defect. The parser is unchanged.

**Test.** `test_worker_refuses_each_invalid_member`, and `cmake/compiler_check.cc` in every configuration.

**Cost.** About 1% of CPU time. GCC can no longer build the program.
