# The baseline

The tag `baseline` is commit a77adaf, the first that ran the whole job. It already had SIMD binning, counting and
freezing. It is slow because it scores every candidate in exact rational arithmetic, without the floating-point filter
of [scoring-filter.md](scoring-filter.md). So the gain over it mostly measures that filter, and grows with the feature
count. It was not run on 2M x 1,000.

`bench/main_job.py --features F --mode freeze --other-program BASELINE` alternated it with commit d92d38e on 16 Zen 5
vCPUs, at a load average of 32 to 40 on 32 vCPUs. Files were in memory, and the digests were equal.

| Job | Version | Seconds: median (range) | Tree levels | CPU seconds |
|---|---|---|---|---|
| 2M x 10, three runs | a77adaf | 5.56 (5.35 to 5.68) | 5.00 | 43.3 |
| | d92d38e | 0.42 (0.39 to 0.47) | 0.08 | 0.9 |
| 2M x 100, one run | a77adaf | 37.2 | 35.9 | 504 |
| | d92d38e | 0.63 | 0.18 | 3.4 |
