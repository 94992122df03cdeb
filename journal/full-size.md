# Where the time goes at full size

**Questions that fewer machines cannot answer.** 600 machines share hosts and disks, form 25 or more row groups, and have a longer tail than 25.

1. How long does a search of 4 billion x 2,000 prepared cells take on 600 x 2 cores, and what is this hardware's limit?
2. Is the time spent computing, reading, sending, or waiting for the slowest machines?
