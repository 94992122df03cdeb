# Process start

Problem: every command took 44 to 77 ms to start, by the machine's load. The dynamic loader had 60% of the profile, most of
it in symbol lookups for 44,000 relocations over 133 libraries, and the kernel 32%. Most of those libraries are dependencies of
conda-forge's libarrow (Azure, Google Cloud, OpenTelemetry, ORC), which the program never calls.

| Option | Result |
|---|---|
| A static or minimal Arrow | Not tried. The packages have no static library, and a source build would dominate the build time |
| Loading Arrow with `dlopen` | Not tried. Its C++ interface needs data symbols, so all code that uses it would move to a shared library |
| A second executable for the client commands (chosen) | `run --help`: 75 to 5.9 ms (means of 20 runs), with 13 libraries |

The small executable needs no list of libraries: the linker takes only the objects that the client commands reach, and
`--as-needed` drops the rest. A test fails if Arrow, the AWS SDK or protobuf returns. One dependency had to move: temporary
workers now register their credentials in the store, which the client did.

`run` on 5,000 x 5 rows in 16 files, 16 cores, median and range of nine alternating runs, in ms:

| | Before | After |
|---|---|---|
| `--cluster` | 113 (97 to 138) | 49 (45 to 60) |
| A temporary worker | 200 (183 to 236) | 147 (134 to 158) |

Of the 49 ms, the job takes 32. Status requests were already long polls, and loopback uses no TLS, so neither adds a delay.
The rest has no single large part: 11 consecutive fsyncs of about 1 ms in the store, which are kept for durability, and
about 3 ms in OpenSSL. Taking random bytes from `getrandom` instead gained nothing (43.6 against 42.8 ms, 21 alternating
runs), and was reverted.

A worker still loads all libraries, and so do the commands that only the complete program has, which
now also pay for the small executable's start.

Stripping the executables and libraries reduced the archive from 73 to 46 MB, and its unpacked size from 217 to 125 MB.
The executables keep their symbol tables for profilers. 33 MB of the rest is ICU data, an indirect dependency.
