# `.NET.csv` and `_other` were skipped without a message

**Found by** an independent tester (`k23_hidden_data_file_skipped`), from a limit in the manual. Both jobs counted 2,000 of 3,000 rows.

**Cause.** The check for [data under hidden names](data-under-hidden-names.md) exempted each file that begins with `.`, and each that begins with `_` and has no
extension, because by its name it equals an unfinished file or a marker.

**Fix.** From reader version 6, such a name exempts nothing. With the extension of data, the file is refused. Without any extension, beside listed files without one, its
first 256 KiB decide: a Parquet page, or two delimited lines. Parquet's summaries begin with a footer instead of a page, `_SUCCESS` is empty or JSON, and
`.DS_Store` is binary, so no list of names is needed. `._NAME` is exempt if `NAME` is read, or if it begins with AppleDouble's magic number.

**Limit.** A hidden file without an extension is not opened if all listed files have one: Databricks leaves markers in every directory, and each would cost a request.
One that has a single column or only a header is taken for a marker.

**Test.** `RefusesDataFileWithNameOfSidecarFromVersion6` and `SkipsMarkersAndSummariesBesideDataWithoutExtension`, for paths, `local://` and S3.

**Cost.** A job is refused while a writer stages `.NAME.parquet` in its input, as it is during other unfinished writes. Beside files without an extension, the listing
reads each hidden one that is not empty.
