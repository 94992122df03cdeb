# Resolving an Iceberg snapshot

A list of a snapshot's files gave 4,000 rows instead of 3,000 under a position delete, with exit code 0. The only Iceberg code was in
the Python client, and its tests used a mock. The workers now read the table's metadata themselves.

## Reading Avro

| Option | Why not |
|---|---|
| iceberg-cpp, Avro for C++ | conda-forge has neither (`avro-cpp`, `libavro` and `libavrocpp` do not exist there) |
| Debian's libavro | It is built against that system's glibc, and the archive must run on 2.28. Not tried. |
| Planning in PyIceberg | The CLI, HTTP and `verify` would have no tables |
| **A decoder of about 500 lines on Arrow's codecs** | Chosen |

A manifest needs little of Avro: no reader schema, because Iceberg selects fields by id, and no arrays or maps, which hold only column
statistics and are skipped. It holds one block, expands named types up to a fixed depth, and refuses items without bytes, so time is
proportional to the input. CRoaring decodes and validates the deletion vectors.

The resolver alone, on 200,000 files in 100 deflate manifests, on a loaded machine, twice each:

| Columns with statistics | Bytes in an entry | Seconds | CPU seconds | Peak MB |
|---|---|---|---|---|
| 5 | 263 | 0.74, 0.63 | 0.8, 1.0 | 122 |
| 101 | 3,052 | 1.57, 1.20 | 3.6, 3.4 | 126 |

The first version compared its files with `--memory-limit` only after it held them all. It now reserves as it reads, and
extrapolates the refusal's limit from the manifest list's counts: at 128 MiB the process peaks at 44 MB.

## Which metadata file is current

Only the catalog knows. The highest version is wrong after a table was dropped and created again in one directory, and a failed
commit leaves two files of a version. Modification times do not survive a copy, and reading every file costs as much as the table's
history. So only files that could end a history are read: those without a successor, or with a twin. A later `last-updated-ms` in one
refuses the directory. A failed last commit cannot be recognized, so [a later design](table-identity.md) no longer takes the highest version.

PyIceberg fills a metadata file under its final name. Skipping an invalid newest file would also skip a corrupt one, so the search is
repeated for 3 s while the directory has recent writes.

## Wrong guesses

- **A snapshot id identifies the rows.** A rename commits no snapshot, and a selected snapshot has the schema of its commit. A bundle
  of the current table would not have verified. The selector gained `schema_id`.
- **A partition value equals the stored column, so it can replace it,** as in Spark. PyIceberg 0.11 reads a manifest's double as
  float32, and writes that back when a delete rewrites the manifest: 0.3 became 0.30000001192092896. The stored column now comes
  first, as the specification says.
- **`snapshot-log` has no gaps.** PyIceberg removes an expired snapshot from its middle, so a time would have selected the
  predecessor. Parents and sequence numbers reveal the gap.
- **UUID columns are annotated.** One public table stores plain 16 bytes, so the inventory records `is_uuid`.
- **The Python readers and writers are oracles for deletes.** PyIceberg applies a delete file to any scanned file that it names, whatever
  the sequence numbers, so that test compares scan plans. After deltalake 1.5 rewrote a file with a deletion vector, its own reader
  disagreed with the model in 4 of 6 histories. The test's writer purges the vectors first.

## The Python listings

They were meant to lose their logic. A worker recognizes a table only above a listed file, and takes partition values from a list's
directories, so the checks of deletes and directories stay. The rules for dropped and escaped names are gone: such a table's listing is its
metadata file.
