# The worker cache

## Problem

A worker keeps up to 27 GB of bins in 8 GiB of memory and on disk, reads them in the same order at every level, and
serves small jobs meanwhile. Resident memory must stay within the budget, and 16 threads fill gigabytes in a second.
Figures are from `cache_benchmark` (1,000 buffers of 3 MB) and a page-fault probe, on a loaded 32-vCPU virtual machine.

## Eviction

Under LRU, a job that cycles over more than the capacity never hits. So a job never evicts its own entries for another
buffer: the new buffer goes to disk or is dropped. Entries of a finished job are evicted newest first, so a rerun finds a
prefix. A large job always misses, and would evict a small job's entries as soon as that job ends, so entries that were used
during a running job may keep a quarter of the capacity. Memory and disk use the same `EntryTable`. These rules were derived,
not compared by measurement; unit tests check the exact hit counts.

## Memory

Buffers come from a page pool instead of `malloc`, for two reasons: freed pages are reused without a fault, and free
fragments can be unmapped when a reservation or an object takes their part of the budget.

| First write to a page, one thread | GB/s |
|---|---|
| Reused by the pool | 11.0 |
| New, 4 KiB pages | 1.25 to 1.6 |
| New huge pages that the guest freed just before | 5.0 to 11.8 |
| Other new huge pages | 0.2 to 0.5 |

The last row was a surprise. The kernel reports free pages to the hypervisor, so a new huge page probably faults in the host
too. After a pause of 4 s, four threads filled 3 GiB in 3.5, 4.2 and 4.4 s with huge pages, in 3.2, 2.1 and 1.4 s with
4 KiB pages, and in 4.2, 2.0 and 2.3 s with `MADV_POPULATE_WRITE`. Three consecutive runs with huge pages took 4.4, 1.5 and
0.5 s. Huge pages were kept: they are up to 9x faster where the host backs the memory. On this kind of machine the first
job of a new worker pays for it, at up to 4 core-seconds for each GB of bins.

## Disk

There is one sparse file, unlinked at creation, so `kill -9` leaves nothing and no old file can be read. Checksums stay in
memory. Freed extents are punched out, and the cache leaves up to 1 GiB of the file system for the store. Direct I/O
avoids a copy and keeps spilled bins out of the page cache.

| 3 GB, of which 10% fits in memory; two runs | Wall time | CPU time |
|---|---|---|
| Fill and spill on 4 I/O threads | 0.90, 1.31 s | 0.69, 0.71 s |
| Read and verify | 0.91, 0.98 s | 0.31, 0.23 s |
| The same, prefetching two buffers ahead | 1.05, 1.54 s | 0.54, 0.44 s |

Prefetching loses in this benchmark, which does no work between reads. It can gain only by overlapping reads with counting,
which has not been measured.
