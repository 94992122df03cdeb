#include "input/parquet/parquet_source.h"

#include "input/file_uri.h"
#include "input/parquet/parquet_column.h"

namespace exactsplit {

ParquetSource::ParquetSource(PinnedFiles& files, JobCache& cache, TaskRunner& task_runner)
    : files_(files),
      task_runner_(task_runner),
      footers_("parquet-footer", files, cache,
               [](const InputFile&, const FileReader& reader) { return read_parquet_footer(reader); }),
      file_claims_(files.get_inventory().files.size()) {}

void ParquetSource::prefetch_footers(std::span<const FileSlice> slices) {
  file_claims_.process_unclaimed({slices.front().file_index, slices.back().file_index + 1}, task_runner_,
                                 [this](size_t file_index) {
                                   const InputFile& file = files_.get_inventory().files[file_index];
                                   if (file.row_count > 0 && get_file_format(file.uri) == FileFormat::kParquet)
                                     footers_.get_object(file_index);
                                 });
}

bool ParquetSource::read_column(const FileSlice& slice, const std::string& column_name, ColumnSink& sink) {
  const std::shared_ptr<const ParquetFooter> footer = footers_.get_object(slice.file_index);
  const std::optional<size_t> column_index =
      footer->names.find_index(column_name, files_.get_inventory().files[slice.file_index].uri);
  if (!column_index) return false;
  files_.read_file(slice.file_index, [&](const FileReader& reader) {
    read_parquet_column(reader, *footer, *column_index, slice.rows, sink);
  });
  return true;
}

}  // namespace exactsplit
