# Short categories that fit were refused

**Found by** an independent tester of the memory fixes (`fitting_categories_refused`).

**Symptom.** 8 features of 37,000 five-digit codes were refused at 128 MiB. 0.4.1 ran them in 74 MiB.

**Cause.** Each category was charged for a heap block, which a text of up to 15 bytes lacks, and twice for the binner's slots.

**Fix.** The heap block's overhead depends on the mean length. Categories of 16 bytes or more are charged as before.

**Test.** `test_short_categories_that_fit_are_not_refused` in `tests/integration/test_state_growth.py`.

**Cost.** The state may still take only three quarters of the cache, so some jobs that 0.4.1 ran by using the threads' idle
scratch memory are refused, with a sufficient limit.
