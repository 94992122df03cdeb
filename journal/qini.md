# Qini curves

## Problem

Uplift libraries report a Qini curve, but define it for one treatment with one probability. A policy here has several treatments, strata
with their own probabilities, payoffs, and logged rows.

## Options

| Definition | Why not |
|---|---|
| Radcliffe's: the treated positives minus the control's, scaled to the treated rows | Its scale is the trial's treated share, which differs between treatments and strata |
| One curve for each treatment | Up to 63 curves for each score, of which none describes the policy |
| Each leaf with its own treatment, including the control | A tree without evidence, and every score beside it, would have the curve 0 |
| Inverse-propensity sums, as the default of `maq` | They need each row's probability, and the curve would not end at the figures of `value` |
| The gain of treating the first rows, from pooled means (chosen) | |

The chosen curve estimates what `maq` defines, with the estimator of `value`. Only it was built. A perfect ranking has no meaning for amounts, so the
area is not normalized. Leaves are ranked by their training rows: ranking them by the evaluated rows would give any tree a positive area.

Scores get their own 100 quantiles, and not the finer ones of a report's curves, so `evaluate` and `report` agree.
