#include "input/parquet/parquet_source.h"

#include <algorithm>
#include <limits>
#include <ranges>

#include "common/canonical_json.h"
#include "common/io_task_runner.h"
#include "input/cells/filtered_rows.h"
#include "input/parquet/parquet_column.h"
#include "input/parquet/table_columns.h"
#include "input/paths/synthetic_uri.h"
#include "model/reader_rules.h"

namespace exactsplit {
namespace {

constexpr uint64_t kMaxExtentBytes = uint64_t{32} << 20;
constexpr size_t kFooterThreadCount = 32;

ColumnNames list_column_names(const TableDescription* table) {
  if (table == nullptr) return {};
  std::vector<std::string> names(table->columns.size());
  std::ranges::transform(table->columns, names.begin(), &TableColumn::name);
  return ColumnNames(std::move(names));
}

const TableDescription* find_table(const Inventory& inventory) { return inventory.table ? &*inventory.table : nullptr; }

bool is_counted(uint8_t row_class) { return row_class != kFilteredRowClass; }

// float32 keeps a consumer from widening the values that it holds.
void append_missing(uint64_t row_count, ColumnSink& sink) {
  if (row_count == 0) return;
  if (!sink.is_numeric()) return append_constant({}, ValueType::kText, row_count, sink);
  static const std::vector<float> values(kMaxBatchRows, std::numeric_limits<float>::quiet_NaN());
  for (uint64_t row = 0; row < row_count; row += values.size())
    sink.append_numbers(std::span(values).first(std::min<uint64_t>(values.size(), row_count - row)));
}

}  // namespace

ParquetSource::ParquetSource(PinnedFiles& files, ReadPipeline& pipeline, JobCache& cache, TaskRunner& task_runner,
                             bool uses_offset_indices)
    : files_(files),
      table_(find_table(files.get_inventory())),
      table_names_(list_column_names(table_)),
      pipeline_(pipeline),
      cache_(cache),
      task_runner_(task_runner),
      uses_offset_indices_(uses_offset_indices),
      max_extent_bytes_(std::min(kMaxExtentBytes, cache.get_capacity_bytes() / 16)),
      footers_(files, cache),
      file_claims_(files.get_inventory().files.size()),
      page_indices_(files.get_inventory().files.size()) {}

bool ParquetSource::needs_fetch(std::span<const FileSlice> slices) {
  prefetch_footers(slices);
  return std::ranges::any_of(slices, [this](const FileSlice& slice) {
    return has_parquet_rows(slice.file_index) && files_.find_prefetch_reader(slice.file_index);
  });
}

void ParquetSource::prefetch_offset_indices(std::span<const FileSlice> slices) {
  std::vector<std::pair<size_t, size_t>> groups;
  for (const FileSlice& slice : slices) {
    const size_t file_index = slice.file_index;
    if (!uses_offset_indices_ || !has_parquet_rows(file_index)) continue;
    const std::shared_ptr<const ParquetFooter> footer = footers_.get_footer(file_index);
    if (get_stored_rows(slice).end > footer->first_rows.back()) continue;
    const RangeSet selected_rows = select_planned_rows(slice, *footer);
    for (const Range part : selected_rows.get_ranges()) {
      const Range rows = get_stored_rows({file_index, part});
      for (size_t group = footer->find_row_group(rows.begin); footer->first_rows[group] < rows.end; ++group) {
        if (!footer->offset_indices[group].empty() && !cache_.contains_entry(get_offset_index_key(file_index, group))) {
          groups.emplace_back(file_index, group);
        }
      }
    }
  }
  if (groups.empty()) return;
  groups.erase(std::ranges::unique(groups).begin(), groups.end());
  const InputWaitScope scope;
  IoTaskRunner(kFooterThreadCount).run_parallel(groups.size(), [&](size_t index) {
    get_offset_index(groups[index].first, groups[index].second);
  });
}

std::shared_ptr<void> ParquetSource::plan_read(const ColumnRead& read, std::span<const FileSlice> slices) {
  std::unique_ptr<ReadPipeline::Read> planned_read = plan_extents(read.column_name, slices);
  if (!planned_read) return nullptr;
  std::unique_lock lock(mutex_);
  const auto entry = planned_reads_.emplace(read, std::move(planned_read));
  lock.unlock();
  return {nullptr, [this, entry](void*) {
            const std::lock_guard erasure_lock(mutex_);
            planned_reads_.erase(entry);
          }};
}

std::unique_ptr<ReadPipeline::Read> ParquetSource::start_read(const ColumnRead& read,
                                                              std::span<const FileSlice> slices) {
  {
    const std::lock_guard lock(mutex_);
    for (auto [entry, end] = planned_reads_.equal_range(read); entry != end; ++entry) {
      if (entry->second) return std::move(entry->second);
    }
  }
  return plan_extents(read.column_name, slices);
}

bool ParquetSource::read_column(const ParquetSliceRead& request, const std::string& column_name, ColumnSink& sink) {
  if (table_ != nullptr) return read_table_column(request, column_name, sink);
  const FileSlice& slice = request.slice;
  const std::shared_ptr<const ParquetFooter> footer = footers_.get_footer(slice.file_index);
  const std::optional<size_t> column_index =
      footer->schema->names.find_index(column_name, files_.get_inventory().files[slice.file_index].uri);
  if (column_index) read_stored_column(request, *footer, *column_index, footer->schema->types[*column_index], sink);
  return column_index.has_value();
}

void ParquetSource::record_filtered_rows(const FileSlice& slice, std::span<const uint8_t> classes) {
  if (!has_parquet_rows(slice.file_index)) return;
  // Bounds the memory. A run at either end may continue in another slice.
  constexpr ptrdiff_t kMinRunRowCount = 1024;
  RangeSet runs;
  for (auto end = classes.begin(); end != classes.end();) {
    const auto begin = std::find(end, classes.end(), kFilteredRowClass);
    end = std::find_if(begin, classes.end(), is_counted);
    if (begin != end && (end - begin >= kMinRunRowCount || begin == classes.begin() || end == classes.end()))
      runs.insert(Range{slice.rows.begin + (begin - classes.begin()), slice.rows.begin + (end - classes.begin())});
  }
  if (runs.empty()) return;
  const std::lock_guard lock(filtered_rows_mutex_);
  filtered_rows_[slice.file_index].insert(runs);
}

RangeSet ParquetSource::select_row_groups(const FileSlice& slice, const ParquetFooter& footer,
                                          const std::function<bool(Range)>& is_filtered) const {
  // A read refuses a file with too few rows.
  if (get_stored_rows(slice).end > footer.first_rows.back()) return RangeSet(slice.rows);
  const DeletedRows& deleted_rows = files_.get_inventory().files[slice.file_index].deleted_rows;
  const auto find_stored_index = [&](uint64_t row) {
    return deleted_rows.empty() ? row : deleted_rows.find_stored_index(row);
  };
  RangeSet rows;
  for (Range part{slice.rows.begin, slice.rows.begin}; part.begin < slice.rows.end; part.begin = part.end) {
    const uint64_t stored_end = footer.get_rows(footer.find_row_group(find_stored_index(part.begin))).end;
    const auto later_rows = std::views::iota(part.begin, slice.rows.end);
    part.end =
        part.begin + static_cast<uint64_t>(std::ranges::lower_bound(later_rows, stored_end, {}, find_stored_index) -
                                           later_rows.begin());
    if (!is_filtered(part)) rows.insert(part);
  }
  return rows;
}

RangeSet ParquetSource::select_planned_rows(const FileSlice& slice, const ParquetFooter& footer) {
  const std::shared_lock lock(filtered_rows_mutex_);
  const auto entry = filtered_rows_.find(slice.file_index);
  if (entry == filtered_rows_.end()) return RangeSet(slice.rows);
  const std::vector<Range>& runs = entry->second.get_ranges();
  return select_row_groups(slice, footer, [&](Range rows) {
    const auto run = std::ranges::lower_bound(runs, rows.end, {}, &Range::end);
    return run != runs.end() && run->begin <= rows.begin;
  });
}

RangeSet ParquetSource::select_read_rows(const ParquetSliceRead& request, const ParquetFooter& footer) {
  const FileSlice& slice = request.slice;
  if (request.classes.empty()) return RangeSet(slice.rows);
  RangeSet rows = select_row_groups(slice, footer, [&](Range part) {
    return std::ranges::none_of(request.classes.subspan(part.begin - slice.rows.begin, part.size()), is_counted);
  });
  // Planned extents can only be taken in order.
  if (request.read != nullptr) rows.insert(select_planned_rows(slice, footer));
  return rows;
}

bool ParquetSource::read_table_column(const ParquetSliceRead& request, const std::string& column_name,
                                      ColumnSink& sink) {
  const FileSlice& slice = request.slice;
  const std::optional<size_t> index = find_table_column(slice.file_index, column_name);
  if (!index) return false;
  const TableColumn& column = table_->columns[*index];
  const InputFile& file = files_.get_inventory().files[slice.file_index];
  check_sink_accepts(sink, column.type, column_name, file.uri);
  const std::shared_ptr<const ParquetFooter> footer = footers_.get_footer(slice.file_index);
  if (const uint64_t row_count = file.row_count + file.deleted_rows.get_row_count();
      row_count != footer->first_rows.back()) {
    throw_invalid_input("cannot read file {}: row_count={}, but its table records {}", quote_text(file.uri),
                        footer->first_rows.back(), row_count);
  }
  const TableValue* constant = find_effective_constant(*table_, file, *index, *footer->schema);
  if (constant != nullptr && request.accepts_local_times && is_local_time(column, *constant)) {
    append_constant(*constant, ValueType::kText, slice.rows.size(), sink);
    return true;
  }
  if (constant != nullptr) check_constant(column, *constant, file.uri);
  const std::optional<size_t> stored_index =
      constant != nullptr ? std::nullopt : find_stored_column(*table_, column, *footer->schema, file.uri);
  if (!stored_index) {
    append_constant(constant != nullptr ? *constant : column.default_value, column.type, slice.rows.size(), sink);
  } else if (const ParquetColumnType& type = footer->schema->types[*stored_index]; type.has_null_type) {
    append_constant({}, column.type, slice.rows.size(), sink);
  } else {
    read_stored_column(request, *footer, *stored_index, widen_stored_type(column, type, file.uri), sink);
  }
  return true;
}

void ParquetSource::read_stored_column(const ParquetSliceRead& request, const ParquetFooter& footer,
                                       size_t column_index, const ParquetColumnType& type, ColumnSink& sink) {
  const FileSlice& slice = request.slice;
  ReadPipeline::Read* const read = request.read;
  const std::string& column_name = footer.schema->names.get_names()[column_index];
  const DeletedRows& deleted_rows = files_.get_inventory().files[slice.file_index].deleted_rows;
  files_.read_file(slice.file_index, [&](const FileReader& reader) {
    const auto writer_type = footer.unsupported_types.find(column_name);
    if (writer_type != footer.unsupported_types.end() &&
        reader_rules::kParquetWriterTypes.applies_to(files_.get_inventory().reader_version)) {
      reader.throw_invalid(fmt::format(
          "column {} has the unsupported type {}, whose stored numbers or bytes are not its values; convert it to "
          "numbers in one unit, booleans, text or dates",
          quote_text(column_name), quote_text(writer_type->second)));
    }
    const auto find_extent = [&](uint64_t offset) { return read != nullptr ? read->take_extent(reader, offset) : ""; };
    const auto find_chunk_pages =
        std::bind_front(&ParquetSource::find_pages, this, slice.file_index, std::cref(footer));
    const std::unique_ptr<ColumnSink> calendar_sink =
        reader_rules::kLegacyCalendar.applies_to(files_.get_inventory().reader_version)
            ? create_calendar_sink(reader, column_name, footer.calendar, type, sink)
            : nullptr;
    ColumnSink& cell_sink = calendar_sink ? *calendar_sink : sink;
    check_sink_accepts(cell_sink, get_value_type(type), column_name, reader.get_uri());
    // A legacy calendar is also refused in filtered rows.
    const RangeSet selected_rows = calendar_sink ? RangeSet(slice.rows) : select_read_rows(request, footer);
    if (request.skipped_rows != nullptr) *request.skipped_rows = RangeSet(slice.rows).compute_difference(selected_rows);
    PageIndex unused_index;
    PageIndex& page_index =
        footer.first_rows.back() < PageIndex::kRowStride ? unused_index : page_indices_[slice.file_index];
    uint64_t end_row = slice.rows.begin;
    for (const Range rows : selected_rows.get_ranges()) {
      append_missing(rows.begin - std::exchange(end_row, rows.end), sink);
      const std::vector<Range> runs = deleted_rows.empty() ? std::vector{rows} : deleted_rows.find_stored_runs(rows);
      read_parquet_runs(
          {reader, footer, page_index, std::ref(find_extent), std::ref(find_chunk_pages), &page_sizes_, &cache_},
          column_index, type, runs, cell_sink);
    }
    append_missing(slice.rows.end - end_row, sink);
  });
}

Range ParquetSource::get_stored_rows(const FileSlice& slice) const {
  const DeletedRows& deleted_rows = files_.get_inventory().files[slice.file_index].deleted_rows;
  if (deleted_rows.empty()) return slice.rows;
  return {deleted_rows.find_stored_index(slice.rows.begin), deleted_rows.find_stored_index(slice.rows.end - 1) + 1};
}

std::optional<size_t> ParquetSource::find_table_column(size_t file_index, const std::string& column_name) const {
  return table_names_.find_index(column_name, files_.get_inventory().files[file_index].uri);
}

std::optional<size_t> ParquetSource::find_fetched_column(size_t file_index, const ParquetSchema& schema,
                                                         const std::string& column_name) const {
  const std::span<const uint32_t> indices =
      (table_ != nullptr ? table_names_ : schema.names).find_all_indices(column_name);
  if (indices.size() != 1) return std::nullopt;
  if (table_ == nullptr) return indices.front();
  const InputFile& file = files_.get_inventory().files[file_index];
  if (find_effective_constant(*table_, file, indices.front(), schema) != nullptr) return std::nullopt;
  return find_stored_column(*table_, table_->columns[indices.front()], schema, file.uri);
}

bool ParquetSource::has_parquet_rows(size_t file_index) const {
  const InputFile& file = files_.get_inventory().files[file_index];
  return file.row_count > 0 && !file.csv && !file.uri.starts_with(kSyntheticScheme);
}

void ParquetSource::prefetch_footers(std::span<const FileSlice> slices) {
  if (slices.empty()) return;
  const Range file_indices{slices.front().file_index, slices.back().file_index + 1};
  const auto load_footer = [&](size_t file_index) {
    if (file_index != file_indices.begin && footers_.is_loaded_with_previous(file_index)) return;
    if (has_parquet_rows(file_index)) footers_.get_footer(file_index);
  };
  if (has_parquet_rows(file_indices.begin) && files_.find_prefetch_reader(file_indices.begin)) {
    const InputWaitScope scope;
    IoTaskRunner io_task_runner(kFooterThreadCount);
    file_claims_.process_unclaimed(file_indices, io_task_runner, load_footer);
  } else {
    file_claims_.process_unclaimed(file_indices, task_runner_, load_footer);
  }
}

CacheKey ParquetSource::get_offset_index_key(size_t file_index, size_t group) {
  return {fmt::format("offset-index/{}/{}", group, files_.get_identity(file_index))};
}

std::shared_ptr<const OffsetIndex> ParquetSource::get_offset_index(size_t file_index, size_t group) {
  const CacheKey key = get_offset_index_key(file_index, group);
  return cache_.find_or_create_object<const OffsetIndex>(key, [&]() -> SizedObject<const OffsetIndex> {
    const Range bytes = footers_.get_footer(file_index)->offset_indices[group];
    Bytes encoded;
    files_.read_file(file_index,
                     [&](const FileReader& reader) { encoded = reader.read_bytes(bytes.begin, bytes.size()); });
    const auto index = std::make_shared<const OffsetIndex>(encoded);
    return {index, index->estimate_memory_bytes()};
  });
}

std::optional<IndexedPages> ParquetSource::find_pages(size_t file_index, const ParquetFooter& footer, size_t group,
                                                      const ParquetChunk& chunk, Range rows) {
  if (!uses_offset_indices_ || footer.offset_indices[group].empty()) return std::nullopt;
  return get_offset_index(file_index, group)->find_pages(chunk.bytes, footer.get_rows(group).size(), rows);
}

std::shared_ptr<const FileReader> ParquetSource::select_chunk_reader(
    size_t file_index, const ParquetFooter& footer, size_t group, const std::string& column_name,
    const std::shared_ptr<const FileReader>& reader) const {
  const ReadAhead::PassScope* const scope = ReadAhead::PassScope::get_current();
  if (scope == nullptr || !reader->is_remote()) return reader;
  const auto find_chunk = [&](const std::string& name) -> std::optional<Range> {
    const std::optional<size_t> index = find_fetched_column(file_index, *footer.schema, name);
    return index ? std::optional(footer.get_chunk(group, *index).bytes) : std::nullopt;
  };
  return scope->select_reader({file_index, group, footer.get_rows(group).size(), reader, std::cref(find_chunk)},
                              column_name, pipeline_.get_merge_distance(*reader));
}

void ParquetSource::add_extents(const FileSlice& slice, const ParquetFooter& footer, const std::string& column_name,
                                size_t column_index, const std::shared_ptr<const FileReader>& reader,
                                std::vector<FileExtent>& extents) {
  const size_t file_index = slice.file_index;
  const Range rows = get_stored_rows(slice);
  const std::vector<uint64_t>& first_rows = footer.first_rows;
  for (size_t group = footer.find_row_group(rows.begin); first_rows[group] < rows.end; ++group) {
    const ParquetChunk& chunk = footer.get_chunk(group, column_index);
    const Range chunk_rows = get_relative_rows(rows, footer.get_rows(group));
    std::optional<IndexedPages> index = find_pages(file_index, footer, group, chunk, chunk_rows);
    if (!index) {
      // A page is then found only through the headers of all earlier ones.
      const Range pages{std::min(chunk.bytes.begin + chunk.dictionary_size, chunk.bytes.end), chunk.bytes.end};
      const uint64_t size =
          page_sizes_.estimate_prefix_size(pages.size(), footer.get_rows(group).size(), chunk_rows.end);
      index = {.prefix = {chunk.bytes.begin, pages.begin + size}};
    }
    // Later columns are fetched whole, which is wasteful if the pass needs a small part of the row group.
    const bool is_mostly_read = 2 * chunk_rows.size() > footer.get_rows(group).size();
    const auto chunk_reader =
        is_mostly_read ? select_chunk_reader(file_index, footer, group, column_name, reader) : reader;
    for (const Range bytes : {index->prefix, index->pages}) {
      if (!bytes.empty() && bytes.size() <= max_extent_bytes_) extents.push_back({chunk_reader, bytes});
    }
  }
}

std::unique_ptr<ReadPipeline::Read> ParquetSource::plan_extents(const std::string& column_name,
                                                                std::span<const FileSlice> slices) {
  prefetch_footers(slices);
  std::vector<FileExtent> extents;
  for (const FileSlice& slice : slices) {
    const size_t file_index = slice.file_index;
    const auto reader = has_parquet_rows(file_index) ? files_.find_prefetch_reader(file_index) : nullptr;
    if (!reader) continue;
    const std::shared_ptr<const ParquetFooter> footer = footers_.get_footer(file_index);
    const std::optional<size_t> column_index = find_fetched_column(file_index, *footer->schema, column_name);
    if (!column_index || get_stored_rows(slice).end > footer->first_rows.back()) continue;
    const RangeSet selected_rows = select_planned_rows(slice, *footer);
    for (const Range rows : selected_rows.get_ranges())
      add_extents({file_index, rows}, *footer, column_name, *column_index, reader, extents);
  }
  return extents.empty() ? nullptr : pipeline_.plan_read(std::move(extents));
}

}  // namespace exactsplit
