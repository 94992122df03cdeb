# New pages or the disk, in the first pass

**Problem.** On 24 machines of 2 cores with 48M x 2,000 cells in `local://` files, the first pass took 17.6 of a first search's 35 s. Of a member's 29 busy core-seconds,
12 were the first touch of 5.4 GB of pages for its blocks, at 2.1 ns a byte. The guest returns free huge pages to its host after 2 s, and the host then faults in each 4 KiB
again. Reused pages cost 0.14 ns a byte. The same blocks also went to a disk that reads 4 GB/s, at about 0.1 ns of CPU time a byte with their checksum.

**Decision.** A search that builds many blocks times its page faults and its waits for storage (`blocks/page_fault_budget.h`). A block stays in memory if a fault costs less
than three reads, with their waits. Otherwise it is read from the disk, and idle threads fault in pages for the next pass. So a machine with cheap pages or a slow disk
keeps everything, as before. Blocks that would be read through the page cache are kept too, because that needs new pages as well. Here those are the first 1 GB.

## Result

Seconds of the whole command, alternating with and without both kept changes, on new workers with an empty page cache. That build guessed after the first pass, and took four passes.

| | Without | With |
|---|---|---|
| First search | 34.4, 34.8, **64.8** | **40.6**, 29.0, 29.3 |
| Its first pass: median member | 12.7, 13.2, 12.7 | 9.3, 8.6, 8.3 |
| Its first pass: slowest member | 17.5, 17.8, 48.1 | 20.9, 10.8, 11.2 |
| The next search, after the first of those runs | 15.7 | **22.4** |

So the first search gains about 5.5 s, and the next one pays about as much, once. Both bold first searches waited for a member whose pass took two to four times the median's time.

## Options

Seconds of `euclidean` searches in six passes, on new workers with an empty page cache. All digests were equal. The runs did not alternate, and equal ones differ by 2 s.

| Variant | Job | First pass: median / slowest member | Levels 1 to 5 | Peak GB |
|---|---|---|---|---|
| Before: memory and disk | 35.1, 37.5, 41.1 | 15.4 / 17.6 in the first | 14.8 | 5.5 |
| Memory alone, no writes | 40.0 | 15.0 / 16.7 | 20.4 | 5.5 |
| Disk alone | 33.0 | 8.9 / 11.2 | 18.7 | 0.5 |
| Disk alone, requests of 4 MiB, and prefetched pages | 30.9 | 8.5 / 9.8 | 18.1 | 0.6 |
| By measured costs, with requests of 4 MiB, without idle threads | 33.3 | 9.2 / 11.4 | 18.8 | 3.9 |
| By measured costs, with idle threads (chosen) | 33.8 | 9.5 / 12.1 | 18.1 | 4.4 |
| The same, reading 8 tiles ahead, with requests of 1 and 4 MiB | **58.9**, 35.7 | 9.3 / 38.1, 8.7 / 15.1 | 18.0, 17.5 | 5.6, 4.2 |

The disk alone is as fast here, but a slow one would cost its whole time in each pass. In the run of 58.9 s, one member's threads waited 52 s for its disk. It kept all blocks,
and no later level took over 4.2 s. Why that disk was slow is not known.

| Change | Its own gain for the median member | Kept |
|---|---|---|
| Requests of 4 MiB instead of 1 MiB to local files | Waits for input in the first pass: 0.5 to under 0.1 thread seconds. Kernel time without faults: 2.0 to 1.5 core-seconds | Yes. They take 0.1 GB. The gap that a request spans stays at 16 KiB: at 64 KiB, a job on every seventh column of small files read 2.9 times the bytes |
| Idle threads fault in pages | About 1 s of the later levels, and 2 s of the next search | Yes |
| Reading blocks 8 tiles ahead instead of 2 | Waits in later levels: 3% to 12% of the threads' time, then under 4%. The levels' times were within the noise | No. It would overflow a small worker's prefetch window |
| A search that finds all of its blocks also decides by costs | The second search's first pass: 3.6 s instead of 6.1. But that job took 21.9 s, with an unexplained second epoch, and the next two 18.9 and 18.4 s | No. One series is too little for a change to prepared searches |
| The binner prefetches the next Parquet page, which the disk has left in no CPU cache | Snappy's copies: 1.25 to 0.95 core-seconds, or 2% of the pass | No |

**Cost.** The next search faults in the pages that the first has not. After six passes, which leave more idle time than four, it took 23.0 s instead of 22, and 25.0 without idle threads. A disk that becomes slow after the first pass
must now supply the blocks once. Run reports count the idle threads' faults as `prepare`, and other jobs do not treat those threads as idle.

## Wrong guesses

- **That block writes slow the pass.** Omitting them saved 0.4 s of the median's 15.4, which is noise. The job's state then evicted blocks that had no copy, and it read its input 1.5 times.
  So writing after the job was not built.
- **That the kernel's time was the page cache's.** The input comes by direct I/O, and costs almost no CPU time.

Not built: faulting in the whole cache when a worker starts. It only moves the cost out of a benchmark's timer, and gives every idle worker its full memory limit.

## What stands in the way

The pass still takes 17 core-seconds: binning 2.6, counting 2.5, Snappy and its copies 2.7, the first gigabyte's faults 1.9, the kernel 1.5, sorting 1.0, the fingerprint 0.9 and
packing with checksums 0.9. No part exceeds a sixth.

Nothing here changes a search on temporary workers, which share one disk. With 4M x 240 Snappy cells on two of them, whose memory held half of the bins, faults took 16% of the CPU time,
and copying and decoding the input again about 30%. Keeping the columns that are most expensive to decode, instead of the first, should save a tenth of that job. It was not built.
