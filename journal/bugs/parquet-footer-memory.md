# Large Parquet footers exceeded the memory limit

**Found by** an independent tester (`parquet_footer_exceeds_memory`).

**Symptom.** Eight files with footers of 71 MiB took 612 MiB at a limit of 512, on 4 threads.

**Cause.** The reservation for a footer was capped at 10 MiB, and no footer was refused.

**Fix.** A footer reserves four times its size, and waits for earlier ones if they do not fit together. The cache is charged for what exceeds 10 MiB. A footer
that cannot fit is refused with a limit for twice its size. `reserve_input_memory` was not used, because `apply` holds such a charge while it waits for a footer
that another thread loads.

**Test.** `test_parquet_footer_is_charged` in `tests/integration/test_uncharged_memory.py`.

**Cost.** Large footers are parsed one at a time under low limits. Typical ones need only 2.3 times their size, so some that would fit are refused.
