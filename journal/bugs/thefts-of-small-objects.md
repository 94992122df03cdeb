# A prepared search of small S3 objects read its features again

**Found by** an independent tester (`prepared_s3_search_reads_features`): 300 prepared files of 1,000 rows, 8 workers, 30 ms of latency, and one worker with 60% of a CPU.
Searches sent up to 15 GETs for each file, and those with the most were the slowest.

**Cause.** Work without blocks was priced by its rows, at 4 times the work with them in a theft and 2 times in a plan. On small objects it costs a request for each file and column.
The tester named the thieves. Plans also moved column groups away from the slower holder, which showed once the thefts had stopped.

**Fix.** `is_bound_by_requests` compares one request for each Parquet row group, at the cluster's rate, with reading a column group. At 5,000 requests a second, it holds below about 8,300
rows for each. Then neither a thief nor a plan takes work from a member that has its blocks to one that lacks them. Second holders still help, and a member that is marked slow or lost
still loses its groups.

| The script's seven searches, one series each, at a load of 20 on 8 cores | GETs for each file | Seconds |
|---|---|---|
| Before | 23 to 94 | 12 to 58 |
| No theft if the victim's measured time is less than that of the requests (rejected) | 1 to 72 | 1.8 to 29 |
| The rule above for thieves | 0.3 to 21 | 1.4 to 9.7 |
| And for plans | 0 to 0.9 | 1.6 to 4.2 |

**Wrong guess.** The measured rule would have kept helping a very slow holder. But a victim's estimate follows its running tasks, and probably counted its own wait for the version checks as slowness.

**Test.** `LeavesStoredBlocksToTheirHolderIfS3ObjectsAreSmall`, and `BuildsNoBlocksOfSmallS3ObjectsAgainForSpeed`.

**Cost.** On such input, a holder of half the speed without second holders sets the time: 10.2 s instead of 6.0 in the simulator, which charges nothing for requests.

**Open.** Above the threshold, a theft is priced as before, and nothing was measured on real S3. The source of the remaining GETs was not isolated.
