# Large Parquet footers exceeded the memory limit

**Found by** an independent tester (`parquet_footer_exceeds_memory`).

**Symptom.** Eight files with footers of 71 MiB took 612 MiB at a limit of 512, on 4 threads.

**Cause.** The reservation for a footer was capped at 10 MiB, and no footer was refused.

**Fix.** A footer waits for earlier ones if four times their sizes do not fit together. The cache is charged for its size and 88 bytes for each column chunk,
less 10 MiB. A footer that cannot fit is refused. `reserve_input_memory` was not used, because `apply` holds such a charge while it waits for a footer
that another thread loads.

**Test.** `test_parquet_footer_is_charged` in `tests/integration/test_uncharged_memory.py`.

**Cost.** Large footers are parsed one at a time under low limits.

**Regression,** found by an independent tester. The first fix charged four times the size, which assumes chunks of 28 bytes, and doubled that in the refusal.
PyArrow's have 94. Footers of 11 and 37 MB were refused at 128 and 256 MiB. They now run at 96 and 192 MiB, with peaks of 64 and 120:
`test_parquet_footer_with_statistics_is_charged_only_for_its_chunks`.
