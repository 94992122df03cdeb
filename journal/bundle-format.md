# Bundle format

A bundle's size is that of its manifest or of a deep policy. The question was whether it could be one JSON document.

A manifest of 2,000 generated features with up to 4,096 bins, three runs each, on a loaded machine:

| Option | Size | Seconds |
|---|---|---|
| The manifest as JSON (`manifest export` alone) | 118 MB | 2.9 to 3.9 |
| Sections that keep each object's stored bytes (all of `export --bundle`) | 13 MB | 0.66 to 0.72 |

The JSON would also exceed the import limit of a worker with 512 MiB. So a bundle has sized sections, and the API has two
routes for encoded manifests. The policy and the inventory keep the exact bytes that their digests cover.

## Which files `verify` reads

Listing the original paths made intact data differ once later days were added, so `verify` names each file of the
inventory. That was slow on S3, where the listing sent one HEAD request for each path in turn. It now sends 16 at a time.
2,000 Parquet files of 200 rows on a local MinIO, three runs each, alternating with 0.3.0 on a loaded machine:

| Input | Seconds | 0.3.0, which lists the prefix |
|---|---|---|
| Each URI, in turn | 3.3 to 4.6 | 1.3 |
| Each URI, 16 at a time | 2.0 to 2.2 | 1.8 to 1.9 |
