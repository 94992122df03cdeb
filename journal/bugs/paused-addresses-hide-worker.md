# Three paused addresses hid a healthy fourth

**Found by** an independent tester (K69).

**Cause.** Both clients tried the addresses in turn, and doubled the response timeout each time: 3 + 6 + 12 s.

**Fix.** After a timeout, they probe up to 16 addresses concurrently for 1 s, and continue with one that answers. The timeout doubles only if the late worker answers its probe, or none does.

**Test.** `test_client_reaches_healthy_worker_after_paused_ones`.
