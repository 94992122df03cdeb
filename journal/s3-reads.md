# The CPU time and the number of requests to S3

Measured on a busy Ice Lake, against MinIO on loopback. Amazon S3 was not available.

## HTTPS

**Problem.** One worker of two threads read 1.05 GB in 297 requests (`bench/s3_tls.py`). Its request threads used 2.1 CPU seconds:

| Part | Seconds | Decision |
|---|---|---|
| First touches of pages | 0.2 to 1.1, varying between runs | Once for the prefetch memory, so unchanged |
| Parsing the system's CA bundle, for each of 29 connections | About 0.4 | All connections share one `X509_STORE` |
| Two copies: OpenSSL to libcurl, and from there to the destination | 0.21 | Unchanged |
| The kernel's copy, and AES-128-GCM | 0.15 each | The floor |
| libcurl, the SDK and waking threads | 0.5 | Unchanged |

The CPU time above that of local files fell from 1.7 to 1.1 s (medians of three alternating runs). That gain is for each worker
process, not for each byte. I had expected the cipher and the copies to matter most. MinIO already chose AES-128 and HTTP/1.1, so asking for those gains nothing here.

Three profiles each, in request threads' seconds without first touches:

| Trial | Seconds | Why it was not kept |
|---|---|---|
| None | 1.49 to 1.63 | |
| Non-temporal stores into the destination | 1.40 to 1.52 | 1% of the job |
| A read buffer of 256 KiB in OpenSSL | 1.63 to 1.82 | Slower, with twice the time in `memmove` |
| Requests of 8 instead of 4 MiB | 1.27 to 1.51 | Halves the connections, whose speed at Amazon is limited and could not be measured |

## A total request rate

600 workers sent 11 times what Amazon allows a prefix. Each worker now takes an equal share of a total, by the members of its plan, and its
requests grow as they do under throttling. A share needs no messages. Tokens lent by idle workers would use the total better, but members have equal work.
A burst of 0.1 s keeps a small cluster's footers from waiting.

The limit exposes that tiles read column by column. A worker with R Parquet row groups, B bytes and a merge distance D sends R x B / D
requests, and a row group of W members multiplies R by W. So the choice of W counts those requests. By that estimate, 4 billion x 2,000 in
200,000 files need 29,000 requests on each of 600 workers, or an hour at the default total. Reading each file whole into blocks, before any tile, would need two minutes. That is not built.

## Rejected requests

Only a rejection after a success lowered the rate, by 15%, so that an outage would not. Going from 300 to 5 a second thus took 25 successes,
with up to 60 rejections between two. Now each further consecutive rejection lowers the rate until the next success, down to 8 a second. If the
request after that success is rejected too, it was no outage, and the limit falls to twice the observed rate.

| `bench/s3_input.py` on 0.65 GiB, one run each | Accepted | Rejected | Seconds |
|---|---|---|---|
| 5 a second: before / after | 96 / 102 | 98 / 31 | 20.0 / 21.6 |
| 12 a second | 96 / 102 | 46 / 21 | 8.6 / 9.7 |

Two of the six further requests are for the page header, below.

## One response over plain HTTP

A page's CRC does not cover its header, and one changed byte there turns `PLAIN` into `BYTE_STREAM_SPLIT`, which decodes to wrong values.
Requesting the headers again would cost a request for each page. But the footer, which is still read twice, has each chunk's number of values, its
uncompressed size, and its number of pages of each type and encoding. A whole chunk is accepted from one response if its CRCs and those totals hold. Otherwise it is
read again with confirmation, as are the job's later chunks.

A unit test tries all 255 changes of every byte of two chunks. A wrong size of a dictionary passes, but then changes nothing or is refused,
and the job's restart confirms its reads. Two errors that cancel in one total would pass too. Version 2 pages have level sizes that nothing covers, so they are read twice.
The footer does not show whether pages have checksums, so a job first reads one page header.
