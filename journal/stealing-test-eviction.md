# A stealing test waited for a frame that an eviction had made unnecessary

Found by CI on an overloaded machine, once: no shard-state frame within 120 s.

**Cause.** The logs were not kept, so this is the likely one. A stall of 1.6 s at the grant, with a failure timeout of 1 s, gave the same
failure in 3 of 4 runs, and stalls of 0.4 s and 0.7 s in none of 8. A member is evicted, and the job ends without a transfer of state.

**Fix.** The test was wrong to rule that out. If a job ends without the frame, it must have had a second epoch, its result is checked, and
restarted workers run another, up to three. The fault is still injected at the frame, and a hang still fails.
