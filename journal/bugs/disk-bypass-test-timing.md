# The test of the disk bypass measured the machine

**Found by** a full CI run under load, in which a search read 1.11 times its input instead of over 1.2.

**Symptom.** At a load of 9, four runs of 0.6.0 read 1.11, 1.38, 1.42 and 1.73 times the input, and four of the Clang build 1.08, 1.19, 1.24 and 1.47.

**Cause.** The test, not the program. On a fast disk, a column is binned again only if that took under 4 ms of wall time, which depends on the machine and its load.
Spilling is the right decision when binning is slow, and neither decision changes the policy.

**Options.** The thread's CPU time would depend less on load, but would bypass the disk when the cores are the bottleneck. It was not tried.

**Fix.** `test_search_bins_columns_again_instead_of_waiting_for_a_slow_disk` has the same input, limits and assertions, and delays each read of the cache by 200 ms.
It read 2.17 to 2.18 times the input in all 8 runs: on any cores, on one, and on two with ten busy loops. With the bypass disabled it reads 1.07, and fails.

**Test.** That one now exercises the bypass after waits. The rule for cheap columns has unit tests, including the new `AccessBypassesDiskAfterTimingCheapInputRead`.
No test checks any longer that a local search passes its thread count to that rule.

**Cost.** None.
