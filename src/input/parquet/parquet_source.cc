#include "input/parquet/parquet_source.h"

#include "input/parquet/parquet_column.h"
#include "input/synthetic/synthetic_loans.h"

namespace exactsplit {

ParquetSource::ParquetSource(PinnedFiles& files, JobCache& cache, TaskRunner& task_runner)
    : files_(files),
      task_runner_(task_runner),
      footers_("parquet-footer", files, cache,
               [](const InputFile&, const FileReader& reader) { return read_parquet_footer(reader); }),
      file_claims_(files.get_inventory().files.size()),
      read_queue_(files, cache),
      page_indices_(files.get_inventory().files.size()) {}

void ParquetSource::prefetch_footers(std::span<const FileSlice> slices) {
  const Range file_indices{slices.front().file_index, slices.back().file_index + 1};
  file_claims_.process_unclaimed(file_indices, task_runner_, [this](size_t file_index) {
    if (has_parquet_rows(file_index)) footers_.get_object(file_index);
  });
}

bool ParquetSource::try_prefetch_column(std::span<const FileSlice> slices, const std::string& column_name) {
  std::vector<FileRange> ranges;
  for (const FileSlice& slice : slices) {
    for (const FileRange& chunk : list_chunks(slice, column_name)) {
      if (ranges.empty()) {
        const std::shared_ptr<const FileReader> reader = files_.find_retained_reader(chunk.file_index);
        if (!reader || !reader->is_uncached(chunk.bytes)) return true;
      }
      ranges.push_back(chunk);
    }
  }
  return read_queue_.try_start_reads(ranges);
}

bool ParquetSource::read_column(const FileSlice& slice, const std::string& column_name, ColumnSink& sink) {
  const std::shared_ptr<const ParquetFooter> footer = footers_.get_object(slice.file_index);
  const std::optional<size_t> column_index =
      footer->schema->names.find_index(column_name, files_.get_inventory().files[slice.file_index].uri);
  if (!column_index) return false;
  files_.read_file(slice.file_index, [&](const FileReader& reader) {
    PrefetchedBytes chunk;
    const auto find_chunk = [&](Range bytes) {
      chunk = read_queue_.take_bytes({slice.file_index, bytes});
      return chunk.bytes;
    };
    read_parquet_column({reader, *footer, page_indices_[slice.file_index], std::ref(find_chunk)}, *column_index,
                        slice.rows, sink);
  });
  return true;
}

bool ParquetSource::has_parquet_rows(size_t file_index) const {
  const InputFile& file = files_.get_inventory().files[file_index];
  return file.row_count > 0 && !file.csv && !file.uri.starts_with(kSyntheticScheme);
}

std::vector<FileRange> ParquetSource::list_chunks(const FileSlice& slice, const std::string& column_name) {
  if (!has_parquet_rows(slice.file_index)) return {};
  const std::shared_ptr<const ParquetFooter> footer = footers_.get_object(slice.file_index);
  const std::span<const uint32_t> column_indices = footer->schema->names.find_all_indices(column_name);
  if (column_indices.size() != 1) return {};
  std::vector<FileRange> chunks;
  const std::vector<uint64_t>& first_rows = footer->first_rows;
  for (size_t group = footer->find_row_group(slice.rows.begin); group < footer->find_row_group(slice.rows.end);
       ++group) {
    if (first_rows[group] < slice.rows.begin) continue;
    chunks.push_back({slice.file_index, footer->get_chunk(group, column_indices.front()).bytes});
  }
  return chunks;
}

}  // namespace exactsplit
