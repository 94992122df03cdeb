# Where a first search's time goes on 24 machines

**Questions that one machine cannot answer.** Its workers share a disk and a page cache, their memory has been touched before, and their traffic is free.

1. Where do the 58 s of a first search of 48M x 2,000 `local://` cells go, by phase and by symbol, and why is the slowest member last?
2. What does each change gain there, against release 0.6.0 in alternating runs?
3. What does one holder with a disk of 125 MiB/s cost a prepared search?
