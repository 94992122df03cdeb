# A test took a thief's reads for missing blocks

**Found by** a run of the tests under heavy load: `test_held_blocks_displace_the_copies_of_own_rows[False]` failed once.

**How it showed.** Its last search may read 0.15 of the blocks' size from the input. Beside other work, at a load average of about 22 on 8 cores, 2 of 36 runs read 0.17 and 0.40.
The workers that read the excess had stolen tasks.

**Cause.** The test was wrong. An idle member steals tasks without their blocks once their holder lags by about an eighth of the failure timeout, and then reads shared files.
That says nothing about which blocks the disks kept.

**Fix.** That search runs with a failure timeout of 120 s. Its limit and its job are unchanged. In 40 runs under the same load it read 0.02 to 0.11.

**What remains.** Without stolen tasks, each member reads the equivalent of none, two or four columns of its own rows, which changes with each restart. The likely cause, from reading the code:
`prepare` stores the scores of each member's own rows, but a row group's rows are dealt out in the order of the addresses, which the restart changes.
Ordering the members by their column groups was not built, because second copies and jobs with fewer features make that order ambiguous.

## The same mistake in the tests of row groups

`test_prepare_moves_blocks_and_stores_the_sums_that_spare_a_search_the_anchors` expects a search after `prepare` to move no block. It failed once in CI with 678,397 bytes, and its report showed
that a thief had fetched them, which a requested width allows. With one worker running a tenth of the time, 7 of 8 such searches moved blocks, and 3 of 8 before the changes for slow disks.
At a failure timeout of 120 s, none of 16 did. That test and the one after it now restart their workers with that timeout. Their jobs and limits are unchanged.

A tester confirmed that the first test still fails for deleted blocks, a lost column group or erased anchors. Under plain contention, none of 259 runs of these and similar tests failed. With one worker
also running a tenth of the time, seven tests that count bytes or epochs fail in some or all runs, because plans and thieves react to that worker. One of them showed that `prepare` then leaves
about a fifth of the blocks without room under a tight disk limit. That cause is not known.
