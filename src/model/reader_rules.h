#pragma once

#include <cstdint>

// The table of the rules by which reader versions differ (docs/input.md#reader-versions). Code tests a rule by its
// name, and never compares a reader version with a number.
namespace exactsplit {

// A rule of the reader versions from `first_version` to `last_version`.
struct ReaderRule {
  uint32_t first_version;
  uint32_t last_version = UINT32_MAX;

  [[nodiscard]] constexpr bool applies_to(uint32_t reader_version) const {
    return first_version <= reader_version && reader_version <= last_version;
  }
};

namespace reader_rules {

// A table, an unfinished write and a path without data are refused.
inline constexpr ReaderRule kDirectoryChecks{2};
// A partition directory that begins with "." or "_" is read.
inline constexpr ReaderRule kHiddenPartitions{2};
// The inventory records the column order of S3 objects.
inline constexpr ReaderRule kColumnOrder{2};
// Partition values are booleans, numbers or nulls instead of text as spelled.
inline constexpr ReaderRule kTypedPartitions{2};
// A filter refuses text whose byte order may differ from the order of its values.
inline constexpr ReaderRule kFilterOrderChecks{2};

// Two files with the same bytes and partition values are refused.
inline constexpr ReaderRule kDuplicateFiles{3};
// A local:// file without a replica is pinned without being hashed.
inline constexpr ReaderRule kLocalCopyPins{3};
// The path of one S3 object keeps repeated slashes.
inline constexpr ReaderRule kVerbatimS3Keys{3};
// The partition value null is missing in any case.
inline constexpr ReaderRule kLowerCaseNullPartition{3};
// A decimal becomes text with all of its digits.
inline constexpr ReaderRule kDecimalDigits{3};
// Filters compare integers without rounding them to float64.
inline constexpr ReaderRule kExactFilterIntegers{3};

// A directory such as .day=1.tmp is skipped beside the partition day.
inline constexpr ReaderRule kStagedPartitions{4};
// Patterns match characters instead of bytes, and only directories if they end in a slash.
inline constexpr ReaderRule kCharacterPatterns{4};
// A local:// path that exists on any worker is a pattern on none.
inline constexpr ReaderRule kLiteralLocalPaths{4};
// All names in a metadata prefix on S3 are compared with those of Iceberg.
inline constexpr ReaderRule kAllIcebergNames{4};
// The Hive ACID tables of Impala and of unions are refused.
inline constexpr ReaderRule kFurtherAcidTables{4};
// An S3 object without an ETag is refused.
inline constexpr ReaderRule kRequiredEtag{4};
// The version of a local:// copy names its data directory.
inline constexpr ReaderRule kHolderSuffix{4};
// Duplicates are found across spellings of a partition value, and across schemes.
inline constexpr ReaderRule kDuplicateSpellings{4};
// The inventory records the paths and CSV options that it was taken with.
inline constexpr ReaderRule kRecordedSelection{4};
// Scientific decimals are partition values, and two numbers never become one text.
inline constexpr ReaderRule kPartitionNumberSpellings{4};
// In a column whose name ends in "version", 1.10 is no decimal.
inline constexpr ReaderRule kVersionNames{4, 4};
// Durations, intervals and extension types are refused, and the null type is recognized.
inline constexpr ReaderRule kParquetWriterTypes{4};
// Second headers, stray quotes, totals and an ambiguous unnamed field are refused.
inline constexpr ReaderRule kCsvRecordChecks{4};
// The delimiter that yields a regular table is preferred, from a sample of whole records.
inline constexpr ReaderRule kCsvTableRanking{4};
// A CSV column is checked against the names of the other columns before it is read.
inline constexpr ReaderRule kCsvColumnCheck{4};
// A byte-order mark before an appended row is skipped.
inline constexpr ReaderRule kLaterByteOrderMarks{4};
// With the thousands separator ".", a literal such as "9.999" is not taken for a fraction.
inline constexpr ReaderRule kGroupedLiterals{4};
// Formatted numbers match missing_values by value, and ambiguous spellings are refused.
inline constexpr ReaderRule kMissingSpellings{4};
// Spellings of one interval, such as (0, 5] and (0.0, 5.0], are matched or refused.
inline constexpr ReaderRule kIntervalSpellings{4};
// Filters compare large fractions and formatted numbers with all of their digits.
inline constexpr ReaderRule kExactFilterFractions{4};
// Date filters apply missing_values to timestamps.
inline constexpr ReaderRule kFilterMissingDates{4};
// Filters match or refuse other spellings of a date, a decimal or a UUID.
inline constexpr ReaderRule kFilterSpellings{4};
// A text with a year and a listed word, such as "Black Friday 2024", differs from every date.
inline constexpr ReaderRule kCampaignWords{4, 4};

// A column that may hold text or numbers, such as 1.1 beside 1.10, needs an entry in `types`.
inline constexpr ReaderRule kDeclaredTypes{5};
// Dates and timestamps in Spark's legacy calendar are converted or refused.
inline constexpr ReaderRule kLegacyCalendar{5};

// A job that cites the inventory gets fingerprint version 2 by default, as other jobs do, instead of 1.
inline constexpr ReaderRule kSecondFingerprint{5};

// Delta and Iceberg tables are read, and a list of their files is refused if that changes their rows.
inline constexpr ReaderRule kTables{5};
// A directory that writers name for a null partition value, such as _NULL_, is read.
inline constexpr ReaderRule kNullPartitionDirectories{5};
// Data under another hidden name is refused instead of skipped, and so is a JSON file, as what it is.
inline constexpr ReaderRule kSkippedData{5};
// An empty directory under a plain path is refused, unless the job states its row count.
inline constexpr ReaderRule kEmptyDirectories{5};
// A file need not have a column if none of its rows is counted.
inline constexpr ReaderRule kUncountedAbsentColumns{5};
// A file is not opened if the filter removes the value of one of its partition directories.
inline constexpr ReaderRule kPartitionPruning{5};
// The inventory records the column order of all Parquet and synthetic input.
inline constexpr ReaderRule kColumnOrderOfAllFiles{5};

// A column that an imported Iceberg file stores precedes the file's partition value.
inline constexpr ReaderRule kImportedStoredColumns{6};
// A name that Iceberg's name mapping has moved to a later field keeps its field in an earlier schema.
inline constexpr ReaderRule kEarlierNameMapping{6};
// A Delta commit's time is the one that it records, instead of its file's modification time.
inline constexpr ReaderRule kRecordedCommitTimes{6};
// A directory with Iceberg's data files is refused without its metadata, and so are named files of unreadable tables.
inline constexpr ReaderRule kTableFileChecks{6};
// A filter's string such as "-inf" is a number.
inline constexpr ReaderRule kInfiniteOperands{6};
// A number cannot be ordered against a filter's string that may be a number in another notation, such as "10k".
inline constexpr ReaderRule kNumberNotations{6};
// A key that a partition directory supplies is copied as spelled.
inline constexpr ReaderRule kKeySpellings{6};
// A data file whose name begins with ".", or with "_" and has no extension, is refused instead of skipped.
inline constexpr ReaderRule kHiddenDataFiles{6};
// A CSV file that shows signs of a truncation is refused, unless the job states its row count.
inline constexpr ReaderRule kTruncatedCsv{6};
// Distinct integers in any order may be the row numbers that a CSV header lacks.
inline constexpr ReaderRule kShuffledRowNumbers{6};
// A dash beside a number symbol, such as "$-", is 0 in a numeric CSV column.
inline constexpr ReaderRule kAccountingZero{6};
// A declared date may be a null token or have a space before its zone, and is refused if it has two readings.
inline constexpr ReaderRule kExportedDates{6};
// Two CSV files with the same decoded header, rows and partition values are refused, whatever their compression.
inline constexpr ReaderRule kDuplicateCsvTexts{6};

}  // namespace reader_rules
}  // namespace exactsplit
