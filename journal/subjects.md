# A design effect for repeated customers

## Problem

The only remedy for [repeated rows](repeated-rows.md) discarded five rows of six, and `run` did not check at all. A correction had to be exact for
any layout, need bounded memory on billions of rows, and leave the counting kernels alone.

## Options

Only the last was built. The others were rejected by reasoning.

| Factor on the variances | Verdict |
|---|---|
| Cluster-robust variances for each candidate | Needs sums by subject in every bin, and so a shuffle |
| One factor from the labels' correlation in the root | The randomization checks need the treatments' correlation instead, which is often 1 |
| The most rows of one subject | Has no small exact summary, and one placeholder decides it |
| Σ m² / Σ m over a hash sample of subjects with m rows | Misses the few large subjects that dominate Σ m² |
| The same from a count sketch (chosen) | Sees every row, and is a sum of counters, so the usual step merges and recovers it |

Σ m² / Σ m is the design effect at a correlation of 1. It is rounded to the nearest tenth: rounding up to an integer would turn the sketch's noise on
independent rows into a factor of 2. The hash has 64 bits, because collisions of CRC-32 would add about 16% at 700 million subjects.

The factor multiplies limits instead of dividing gains, so the floating-point filter and its proofs are unchanged. The joint check's propensity score
leaves out only a row's own residual. A subject's other rows would predict its treatment, so that score is omitted.

## Measurements

`bench/subjects.py`: one offer, five features of the customer, and a correlation of 0.43 between a customer's labels. "Fixed" has six rows and one offer
for each customer, and "varying" draws the offer for each row. In "uneven", one customer in 20 has 30 rows, the others have one, and a feature tells which.

| 100 tables of 60,000 rows | Fixed | Varying | Uneven |
|---|---|---|---|
| Split without an effect, with the key | 0 | 0 | 0 |
| The same without it | 100 | 5 | 9, and 91 refused |
| The 95% interval covers the policy's gain, with `--subject` | 100 | 100 | 100 |
| The same without it or the checks | 68 | 95 | 58 |

No job with the key was refused. The share of the best policy's gain that was lost, over 20 tables, with the key and without:

| Rows | Fixed | Varying | Independent rows |
|---|---|---|---|
| 18,000 | 77%, 47% | 95%, 3% | 3%, 3% |
| 60,000 | 9%, 22% | 0%, 0% | 1%, 1% |
| 360,000 | 0%, 5% | 0%, 0% | 0%, 0% |

So the bound is costly where an effect is barely detectable, most of all if the offer varies, where the true factor is about 1. A second factor, from a
sketch of the residuals by treatment, could recover that for the tree.

On 6 million rows of a million integer identifiers, three alternating runs on a busy machine took 0.56 to 0.59 seconds of user time before the change,
0.54 to 0.60 after it, and 1.28 to 1.71 with the key. That is about 150 ns a row, not profiled: identifiers are read as text. A repeated search finds the sketch in the cache.
