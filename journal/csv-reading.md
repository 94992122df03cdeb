# Reading CSV by row range

Workers read arbitrary row ranges, one column at a time. CSV has neither an index nor columns.

## Design

Inspection divides a file into blocks of 256 KiB to 4 MiB, and stores their sizes and row counts in the inventory. Each
thread assumes that its block's first line feed ends a record. A serial pass accepts a block if it begins where the
previous one ended, and scans it again otherwise, so quoted line breaks cost time but cannot change the index. A block is
later parsed once for all of the job's columns, and cached in groups of columns that spill separately.

The tokenizer is ours because the index needs each record's offset, and `a, "b, c"` must be two fields. Arrow's reader
was not timed. Numbers come from fast_float. A gzip file gets a copy of zlib's state every 4 MiB.

## Measurements

2M x 50 decimals (862 MB) on 4 threads of a machine with a load average above its core count, alternating runs:

| Conversion order in a block | Parse and read all columns |
|---|---|
| Tokenize the block, then convert column by column | 3.15, 3.02, 2.65 s |
| Convert each row as it is tokenized (chosen) | 1.35, 1.51, 2.12 s |

I expected column order to win through branch prediction. Instead half of the parser's samples were on the load of a
cell's first byte: a 4 MiB block does not fit in L2. Indexing the file takes 0.13 to 0.28 s. Returning a number through a
reference instead of `std::optional`, with fast_float inlined, took cells of one or two digits from 34-47 ns to 22-27 ns.

A quarter of that file as gzip took 1.8 s to index, because the first decompression is serial.

## Converting decimals with SIMD

Conversion took half of the user time of a job on one CSV file of 2M x 100 values (16 threads, a stored manifest).

| Conversion | User seconds of the job |
|---|---|
| fast_float for each cell | 11.5 |
| A scalar parser without branches on the sign or the lengths, 8 digits to a word (not kept) | 10.6 |
| One cell in each 64-bit lane, over a column of 64 rows, and delimiters by compressing a vector of positions (chosen) | 6.2 |

I blamed branch mispredictions, but the scalar parser has over 100 instructions a cell and gained little. The vector parser
divides by an exact power of ten up to 2^53, and passes longer significands to fast_float's rounding, so the bits are those
of the general parser, which still handles every other form.

In three alternating runs the job fell from 1.47-1.93 s to 0.84-0.87 s, with unrelated gains of about 0.1 s in counting.
`input_benchmark` fell from 25-26 to 12-15 ns a cell (18 with AVX2), and from 41-63 to 24-25 ns for 1,000 columns. The
largest remaining cost is first touching the 8 bytes a cell of parsed blocks: short runs on new pages took 41-44 ns, against
42-77 before.

## What was wrong at first

- Taking the first record of the most frequent width as the header skipped the first of two concatenated tables as a
  title, and lost its rows without an error. A title line that holds two of the header's names is now refused.
- A line of only delimiters was a row with an empty label, which refuses the job. Spreadsheets save blank lines that way,
  and such a line holds no value, so it is now blank. A line with a quoted empty field is still a row.
