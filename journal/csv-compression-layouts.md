# Valid compressed CSV was refused as corrupt

**Found by** an independent tester of the connectors, twice: concatenated `.csv.bz2` parts of which one is empty, and
the `.csv.lz4` files that Spark writes.

**Cause.** Arrow's `CompressedInputStream` fails after a bzip2 stream without content. Spark uses Hadoop's block format,
and `.lz4` meant only LZ4 frames.

**Fix.** `decompress_file` drives Arrow's decompressors itself, and resets one after each stream. An `.lz4` file that
does not begin with a frame's magic number is read as Hadoop's blocks, in chunks of up to 16 MiB. That format has no
checksum and no end marker, so a file that is cut between two blocks is checked only as CSV.

**Test.** `test_csv_compression.py`: empty streams in all five codecs, Hadoop's blocks with one and many chunks,
truncation, and trailing bytes.

**Cost.** None in format or protocol. Speed was not measured.
