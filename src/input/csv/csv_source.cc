#include "input/csv/csv_source.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "cache/page_pool.h"
#include "common/canonical_json.h"
#include "common/hash.h"
#include "common/io_task_runner.h"
#include "input/cells/formatted_number.h"
#include "input/csv/csv_header.h"
#include "input/csv/temporary_file_pool.h"
#include "input/inventory/inspection_reservation.h"
#include "input/paths/file_uri.h"
#include "model/reader_rules.h"
#include "model/text.h"

namespace exactsplit {
namespace {

// Throws kRefused if the column's name or missing_values mean something else in this CSV file than in Parquet.
void check_column(const InputFile& file, const ColumnRules& rules, bool is_numeric) {
  if (!rules.csv_alias_role.empty()) {
    throw_invalid_input(
        "cannot read file {}: column {} is {}, because CSV names lose surrounding spaces; remove it from the job",
        quote_text(file.uri), quote_text(rules.name), rules.csv_alias_role);
  }
  const NumberFormat& format = file.csv->dialect.syntax.number_format;
  if (!is_numeric || format.thousands_separator != '.') return;
  for (const std::string& text : rules.cells.missing_texts) {
    if (text.find('.') == std::string::npos || !parse_spelled_number(text)) continue;
    if (const std::optional<std::string> integer = remove_number_formatting(text, format)) {
      throw_invalid_input(
          "cannot read column {} of file {}: its missing value {} is ambiguous, because input.csv.thousands_separator "
          "is \".\"; write {} for the integer, or \"{}0\" for the fraction",
          quote_text(rules.name), quote_text(file.uri), quote_text(text), *integer, text);
    }
  }
}

}  // namespace

uint64_t CsvSource::FileHeader::estimate_memory_bytes() const {
  return names.estimate_memory_bytes() + (decoded ? decoded->estimate_memory_bytes() : 0);
}

bool CsvSource::Column::operator<(const Column& other) const {
  const auto order = std::tie(name, is_numeric) <=> std::tie(other.name, other.is_numeric);
  return std::is_eq(order) ? std::ranges::lexicographical_compare(missing_texts, other.missing_texts)
                           : std::is_lt(order);
}

CsvSource::CsvSource(PinnedFiles& files, ReadPipeline& pipeline, const Job& job, Settings settings, JobCache& cache,
                     TaskRunner& task_runner)
    : files_(files),
      pipeline_(pipeline),
      settings_(std::move(settings)),
      cache_(cache),
      task_runner_(task_runner),
      blocks_(list_blocks(files.get_inventory())),
      headers_("csv-header", files, cache, load_header),
      block_claims_(blocks_.size()),
      block_states_(blocks_.size()),
      limits_parses_(!job.input.is_replay_before_release_07()) {
  if (blocks_.empty()) return;
  columns_ = list_columns(job, settings_);
  ByteWriter identity;
  identity.write_varint(files.get_inventory().reader_version);
  for (const Column& column : columns_) {
    identity.write_string(column.name);
    identity.write_fixed(column.is_numeric);
    identity.write_varint(column.missing_texts.size());
    for (const std::string& text : column.missing_texts) identity.write_string(text);
  }
  key_prefix_ = "csv/" + compute_sha256(identity.take_bytes());
}

bool CsvSource::read_column(const FileSlice& slice, const ColumnRules& rules, ColumnSink& sink) {
  const std::span<const std::string> missing_texts = sink.get_missing_texts();
  const bool is_numeric = (sink.is_numeric() || !missing_texts.empty()) && !sink.needs_csv_texts();
  const Column column{std::string(trim_text(rules.name)), is_numeric, missing_texts};
  const std::shared_ptr<const FileHeader> header = headers_.get_object(slice.file_index);
  const auto field_index = header->names.find_index(column.name, files_.get_inventory().files[slice.file_index].uri);
  if (!field_index) return false;
  if (reader_rules::kCsvColumnCheck.applies_to(files_.get_inventory().reader_version))
    check_column(files_.get_inventory().files[slice.file_index], rules, column.is_numeric);
  const auto matches = std::ranges::equal_range(columns_, column, std::less());
  const Range block_indices = find_blocks(slice, slice);
  // The version is checked even if all blocks are cached.
  files_.read_file(slice.file_index, [&](const FileReader&) {
    for (size_t block_index = block_indices.begin; block_index < block_indices.end; ++block_index) {
      const Block& block = blocks_[block_index];
      if (std::atomic<bool>& is_used = block_states_[block_index].is_used; !is_used && !is_used.exchange(true))
        used_bytes_ += block.bytes.size();
      SharedBuffer group;
      size_t index_in_group = 0;
      if (!matches.empty()) {
        const size_t column_index = matches.begin() - columns_.begin();
        group = load_group(block_index, column_index / get_group_size(block));
        index_in_group = column_index % get_group_size(block);
      } else if (column.is_numeric && missing_texts.empty()) {
        group = load_field_group(block_index, *field_index / kFieldGroupSize);
        index_in_group = *field_index % kFieldGroupSize;
      } else {
        group = std::make_shared<Buffer>(pack_group(parse_block(block, {&column, 1})));
      }
      const ByteView encoded(group->get_span<char>().data(), group->size());
      const Range rows{std::max(slice.rows.begin, block.rows.begin) - block.rows.begin,
                       std::min(slice.rows.end, block.rows.end) - block.rows.begin};
      append_encoded_column(encoded.substr(group->get_span<uint64_t>()[index_in_group]), rows, sink);
    }
  });
  return true;
}

void CsvSource::prefetch_blocks(std::span<const FileSlice> slices) {
  const Range block_indices = find_blocks(slices.front(), slices.back());
  if (block_indices.empty()) return;
  plan_blocks(block_indices);
  block_claims_.process_unclaimed(block_indices, task_runner_, [this](size_t block_index) {
    if (!cache_.contains_entry(create_key(block_index, 0)) && can_keep_block(blocks_[block_index], columns_.size()))
      load_group(block_index, 0);
    take_planned_read(blocks_[block_index]);
  });
}

void CsvSource::plan_blocks(Range block_indices) {
  const std::lock_guard lock(planning_mutex_);
  const RangeSet new_blocks = RangeSet(block_indices).compute_difference(planned_blocks_);
  planned_blocks_.insert(block_indices);
  std::vector<size_t> file_indices;
  uint64_t task_bytes = 0;
  bool is_remote = true;
  for (const Range& range : new_blocks.get_ranges()) {
    for (size_t index = range.begin; index < range.end; ++index) {
      const Block& block = blocks_[index];
      const std::shared_ptr<const FileReader> reader = files_.find_prefetch_reader(block.file_index);
      const CsvDialect& dialect = files_.get_inventory().files[block.file_index].csv->dialect;
      if (!reader || cache_.contains_entry(create_key(index, 0))) continue;
      is_remote = is_remote && reader->is_remote();
      if (!needs_decoding(*reader, dialect.syntax.encoding)) {
        planned_reads_[&block] = pipeline_.plan_read({{reader, block.bytes}});
      } else {
        task_bytes = std::max(task_bytes, estimate_inspection_bytes(reader->get_uri(), reader->get_size()));
      }
      if (file_indices.empty() || file_indices.back() != block.file_index) file_indices.push_back(block.file_index);
    }
  }
  const InputWaitScope scope;
  // Loading the header of a compressed file decompresses all of it.
  IoTaskRunner(4 * task_runner_.get_thread_count(), task_bytes, is_remote)
      .run_parallel(file_indices.size(), [&](size_t index) { headers_.get_object(file_indices[index]); });
}

std::unique_ptr<ReadPipeline::Read> CsvSource::take_planned_read(const Block& block) {
  const std::lock_guard lock(planning_mutex_);
  auto entry = planned_reads_.extract(&block);
  return entry ? std::move(entry.mapped()) : nullptr;
}

CsvSource::FileHeader CsvSource::load_header(const InputFile& file, const FileReader& reader) {
  const CsvContent content = open_csv_content(reader, file.csv->dialect.syntax.encoding);
  return {ColumnNames(read_csv_names(content, *file.csv)), content.decoded};
}

std::vector<CsvSource::Column> CsvSource::list_columns(const Job& job, const Settings& settings) {
  std::set<Column> columns;
  const auto add_column = [&](std::string_view name, bool is_numeric) {
    if (const TypeKind type = settings.get_type(name).kind; type != TypeKind::kUndeclared)
      is_numeric = type == TypeKind::kNumber;
    Column column{std::string(trim_text(name)), is_numeric};
    if (is_numeric) column.missing_texts = create_cell_rules(settings, name).get_texts_to_match();
    columns.insert(std::move(column));
  };
  if (!job.settings.has_outcome()) add_column(job.settings.label.column, false);
  for (const std::string& name : job.settings.list_summed_columns()) add_column(name, true);
  if (job.settings.treatment.column) add_column(*job.settings.treatment.column, false);
  if (settings.treatment.strata) add_column(*settings.treatment.strata, false);
  if (job.settings.treatment.subject_column) add_column(*job.settings.treatment.subject_column, false);
  for (const std::string& name : job.settings.treatment.check_columns) add_column(name, true);
  for (const JobColumn& column : job.columns) add_column(column.name, column.kind == ColumnKind::kNumeric);
  for (const FilterCondition& condition : job.settings.filter) add_column(condition.column, condition.is_numeric);
  return {columns.begin(), columns.end()};
}

std::vector<CsvSource::Block> CsvSource::list_blocks(const Inventory& inventory) {
  std::vector<Block> blocks;
  for (size_t file_index = 0; file_index < inventory.files.size(); ++file_index) {
    const HeapOptional<CsvLayout>& layout = inventory.files[file_index].csv;
    if (!layout) continue;
    Block block{file_index, {0, layout->header_offset + layout->header_size}};
    for (const auto& [size_bytes, row_count] : layout->blocks) {
      block.bytes = {block.bytes.end, block.bytes.end + size_bytes};
      block.rows = {block.rows.end, block.rows.end + row_count};
      if (row_count > 0) blocks.push_back(block);
    }
  }
  return blocks;
}

size_t CsvSource::get_group_size(const Block& block) {
  // Large enough to amortize a cache entry and its page rounding, and small enough to read from disk for one column.
  constexpr size_t kGroupCellCount = 8192;
  return (kGroupCellCount + block.rows.size() - 1) / block.rows.size();
}

Range CsvSource::find_blocks(const FileSlice& first, const FileSlice& last) const {
  const auto begin =
      std::ranges::upper_bound(blocks_, std::pair(first.file_index, first.rows.begin), {},
                               [](const Block& block) { return std::pair(block.file_index, block.rows.end); });
  const auto end =
      std::ranges::lower_bound(blocks_, std::pair(last.file_index, last.rows.end), {},
                               [](const Block& block) { return std::pair(block.file_index, block.rows.begin); });
  return {static_cast<uint64_t>(begin - blocks_.begin()), static_cast<uint64_t>(end - blocks_.begin())};
}

CacheKey CsvSource::create_key(size_t block_index, size_t group_index) const {
  const Block& block = blocks_[block_index];
  // Half of each digest suffices, and there may be millions of keys.
  return {fmt::format("{:.36}/{:.32}/{}/{}", key_prefix_, files_.get_identity(block.file_index), block.rows.begin,
                      group_index)};
}

bool CsvSource::can_keep_block(const Block& block, size_t column_count) const {
  const uint64_t size_bytes = block.rows.size() * column_count * sizeof(double);
  return cache_.can_keep_in_memory(size_bytes) || cache_.can_keep_on_disk(size_bytes);
}

// A column that the file lacks, or has twice, yields no bytes. read_column never uses it.
std::vector<Bytes> CsvSource::parse_block(const Block& block, std::span<const Column> columns) {
  const std::shared_ptr<const FileHeader> header = headers_.get_object(block.file_index);
  std::vector<CsvColumnRequest> requests;
  std::vector<size_t> column_indices;
  for (size_t index = 0; index < columns.size(); ++index) {
    const std::span<const uint32_t> field_indices = header->names.find_all_indices(columns[index].name);
    if (field_indices.size() != 1) continue;
    requests.push_back({field_indices.front(), columns[index].is_numeric, columns[index].missing_texts});
    column_indices.push_back(index);
  }
  std::vector<Bytes> encoded_columns(columns.size());
  files_.read_file(block.file_index, [&](const FileReader& reader) {
    const std::unique_ptr<ReadPipeline::Read> read = take_planned_read(block);
    const CsvContent content{.reader = reader,
                             .decoded = header->decoded,
                             .prefetched_offset = block.bytes.begin,
                             .prefetched_bytes = read ? read->take_extent(reader, block.bytes.begin) : ""};
    CsvDialect dialect = files_.get_inventory().files[block.file_index].csv->dialect;
    dialect.reader_version = files_.get_inventory().reader_version;
    std::vector<Bytes> results = parse_csv_block(content, dialect, header->names.get_names().size(), block.bytes.begin,
                                                 {block.bytes.size(), block.rows.size()}, requests);
    for (size_t index = 0; index < results.size(); ++index)
      encoded_columns[column_indices[index]] = std::move(results[index]);
  });
  return encoded_columns;
}

void CsvSource::record_parse(size_t block_index, size_t column_count) {
  constexpr uint64_t kMaxRepetitionCount = 6;
  // Fewer repeated bytes take about a second, and fewer columns bound the parses of a pass by themselves.
  constexpr uint64_t kMinRefusedBytes = 128 * kMebibyte;
  constexpr size_t kMinRefusedColumnCount = 16;
  const Block& block = blocks_[block_index];
  if (uint32_t& recorded_count = block_states_[block_index].recorded_column_count; column_count > recorded_count) {
    if (std::exchange(recorded_count, column_count) == 0) distinct_bytes_ += block.bytes.size();
    return;
  }
  const uint64_t repeated_bytes = repeated_bytes_ += block.bytes.size();
  if (!limits_parses_ || column_count < kMinRefusedColumnCount ||
      repeated_bytes <= std::max(kMaxRepetitionCount * distinct_bytes_, kMinRefusedBytes))
    return;
  // Blocks that an earlier job has cached are assumed to expand like the parsed ones.
  const double scale = std::max(1.0, static_cast<double>(used_bytes_) / static_cast<double>(distinct_bytes_));
  const uint64_t required_bytes =
      static_cast<uint64_t>(static_cast<double>(encoded_bytes_) * scale) + cache_.get_state_bytes();
  // If the job fits alone, other jobs have caused the repeated parses, and will release their memory and disk space.
  if (required_bytes - std::min(required_bytes, cache_.get_capacity_bytes()) <=
      TemporaryFilePool::get_instance().get_disk_limit())
    return;
  throw_refused(
      "cannot run the job within the workers' disk space: each of its {} CSV columns would read the files again, "
      "because the parsed columns do not fit; it may need --disk-limit {}MiB on one worker, or in total if several "
      "share the rows evenly; raise that, run it on more workers with --workers, use fewer features, or convert the "
      "files to Parquet",
      column_count, compute_sufficient_disk_bytes(column_count) / kMebibyte + 8);
}

void CsvSource::record_encoded_size(size_t block_index, std::span<const Bytes> encoded_columns) {
  uint64_t size_bytes = 0;
  for (const Bytes& column : encoded_columns) size_bytes += column.size();
  if (uint64_t& recorded_bytes = block_states_[block_index].encoded_bytes; size_bytes > recorded_bytes)
    encoded_bytes_ += size_bytes - std::exchange(recorded_bytes, size_bytes);
}

uint64_t CsvSource::compute_sufficient_disk_bytes(size_t column_count) const {
  // For the parsed value, the rounding of its group to pages, and its bin.
  constexpr uint64_t kDiskBytesPerCell = 11;
  uint64_t size_bytes = 0;
  // Text columns and decompressed content each take at most the block's size.
  for (const Block& block : blocks_)
    size_bytes += round_up_to_pages(2 * block.bytes.size()) + block.rows.size() * column_count * kDiskBytesPerCell;
  return size_bytes / 4 * 5;
}

// The result holds the 64-bit offset of each column, and then the columns at multiples of 8 bytes.
Buffer CsvSource::pack_group(std::span<const Bytes> encoded_columns) {
  std::vector<uint64_t> offsets = {encoded_columns.size() * sizeof(uint64_t)};
  for (const Bytes& column : encoded_columns) offsets.push_back(offsets.back() + (column.size() + 7) / 8 * 8);
  Buffer buffer = cache_.allocate_buffer(offsets.back());
  for (size_t index = 0; index < encoded_columns.size(); ++index) {
    buffer.get_span<uint64_t>()[index] = offsets[index];
    std::memcpy(buffer.data() + offsets[index], encoded_columns[index].data(), encoded_columns[index].size());
  }
  return buffer;
}

SharedBuffer CsvSource::load_field_group(size_t block_index, size_t group_index) {
  // A job that needs more parses reads most fields. A policy's few features need fewer.
  constexpr uint32_t kMaxGroupParseCount = 4;
  constexpr uint32_t kMaxUnrecordedParseCount = 32;
  const Block& block = blocks_[block_index];
  const auto create_field_key = [&](size_t index) {
    return CacheKey{fmt::format("{:.36}/{:.32}/{}/fields-{}", key_prefix_, files_.get_identity(block.file_index),
                                block.rows.begin, index)};
  };
  const CacheKey key = create_field_key(group_index);
  if (SharedBuffer group = cache_.find_buffer(key)) return group;
  BlockState& state = block_states_[block_index];
  const std::lock_guard lock(state.mutex);
  if (SharedBuffer group = cache_.find_buffer(key)) return group;

  const std::shared_ptr<const FileHeader> header = headers_.get_object(block.file_index);
  const std::vector<std::string>& names = header->names.get_names();
  if (++state.field_parse_count > kMaxUnrecordedParseCount) record_parse(block_index, names.size());
  Range fields{group_index * kFieldGroupSize, std::min((group_index + 1) * kFieldGroupSize, names.size())};
  const bool measures_block = state.field_parse_count == kMaxUnrecordedParseCount + 1;
  if (measures_block || (state.field_parse_count > kMaxGroupParseCount && can_keep_block(block, names.size())))
    fields = {0, names.size()};
  std::vector<Column> columns;
  for (size_t index = fields.begin; index < fields.end; ++index) columns.push_back({names[index], /*is_numeric=*/true});
  const std::vector<Bytes> encoded_columns = parse_block(block, columns);
  if (measures_block) record_encoded_size(block_index, encoded_columns);
  SharedBuffer requested_group;
  for (size_t offset = 0; offset < columns.size(); offset += kFieldGroupSize) {
    const size_t index = (fields.begin + offset) / kFieldGroupSize;
    const auto group_columns =
        std::span(encoded_columns).subspan(offset, std::min(kFieldGroupSize, columns.size() - offset));
    SharedBuffer group =
        cache_.insert_buffer(create_field_key(index), pack_group(group_columns), SpillPolicy::kAllowed);
    if (index == group_index) requested_group = std::move(group);
  }
  return requested_group;
}

SharedBuffer CsvSource::load_group(size_t block_index, size_t group_index) {
  const CacheKey key = create_key(block_index, group_index);
  if (SharedBuffer group = cache_.find_buffer(key)) return group;
  const std::lock_guard lock(block_states_[block_index].mutex);
  if (SharedBuffer group = cache_.find_buffer(key)) return group;

  const Block& block = blocks_[block_index];
  const size_t group_size = get_group_size(block);
  const auto select_group = [&](const auto& columns, size_t index) {
    return std::span(columns).subspan(index * group_size, std::min(group_size, columns.size() - index * group_size));
  };
  // A file of one page is parsed again faster than its groups are written to disk, each with its own request.
  constexpr uint64_t kMaxUnspilledFileBytes = 4096;
  const InputFile& file = files_.get_inventory().files[block.file_index];
  const bool is_tiny = file.size_bytes <= kMaxUnspilledFileBytes && block.bytes.size() <= kMaxUnspilledFileBytes &&
                       !file.uri.starts_with(kS3Scheme);
  const auto limit_policy = [&](SpillPolicy policy) { return is_tiny ? SpillPolicy::kNever : policy; };
  if (!is_tiny) record_parse(block_index, columns_.size());
  // The first parse takes all columns in any case, to measure them.
  if (block_states_[block_index].was_parsed && !can_keep_block(block, columns_.size())) {
    return cache_.insert_buffer(key, pack_group(parse_block(block, select_group(columns_, group_index))),
                                limit_policy(SpillPolicy::kAllowed));
  }
  const std::vector<Bytes> encoded_columns = parse_block(block, columns_);
  if (!is_tiny) record_encoded_size(block_index, encoded_columns);
  // A second parse shows that groups were evicted without being spilled, which would recur for each column.
  const SpillPolicy spill_policy =
      std::exchange(block_states_[block_index].was_parsed, true) ? SpillPolicy::kAlways : SpillPolicy::kAllowed;
  SharedBuffer requested_group;
  for (size_t index = 0; index * group_size < columns_.size(); ++index) {
    SharedBuffer group = cache_.insert_buffer(
        create_key(block_index, index), pack_group(select_group(encoded_columns, index)), limit_policy(spill_policy));
    if (index == group_index) requested_group = std::move(group);
  }
  return requested_group;
}

}  // namespace exactsplit
