#include "input/csv/csv_source.h"

#include <algorithm>
#include <set>

#include "common/hash.h"
#include "input/csv/csv_header.h"
#include "model/text.h"

namespace exactsplit {

uint64_t CsvSource::FileHeader::estimate_memory_bytes() const {
  return names.estimate_memory_bytes() + (gzip_index ? gzip_index->estimate_memory_bytes() : 0);
}

CsvSource::CsvSource(PinnedFiles& files, const Job& job, JobCache& cache, TaskRunner& task_runner)
    : files_(files),
      cache_(cache),
      task_runner_(task_runner),
      blocks_(list_blocks(files.get_inventory())),
      headers_("csv-header", files, cache, load_header),
      block_claims_(blocks_.size()),
      block_mutexes_(blocks_.size()) {
  if (blocks_.empty()) return;
  columns_ = list_columns(job);
  ByteWriter identity;
  identity.write_string(files.get_inventory().digest);
  for (const Column& column : columns_) {
    identity.write_string(column.name);
    identity.write_fixed(column.is_numeric);
  }
  key_prefix_ = "csv/" + compute_sha256(identity.take_bytes());
}

bool CsvSource::read_column(const FileSlice& slice, const std::string& column_name, ColumnSink& sink) {
  const Column column{std::string(trim_text(column_name)), sink.is_numeric()};
  const std::shared_ptr<const FileHeader> header = headers_.get_object(slice.file_index);
  if (!header->names.find_index(column.name, files_.get_inventory().files[slice.file_index].uri)) return false;
  const auto matches = std::ranges::equal_range(columns_, column);
  const size_t column_index = matches.empty() ? 0 : matches.begin() - columns_.begin();
  const Range block_indices = find_blocks(slice, slice);
  // The version is checked even if all blocks are cached.
  files_.read_file(slice.file_index, [&](const FileReader&) {
    for (size_t block_index = block_indices.begin; block_index < block_indices.end; ++block_index) {
      const Block& block = blocks_[block_index];
      const size_t group_size = get_group_size(block);
      const SharedBuffer group =
          matches.empty()
              ? std::make_shared<Buffer>(encode_group(tokenize_block(block, *header), header->names, {&column, 1}))
              : load_group(block_index, column_index / group_size);
      const ByteView encoded(group->get_span<char>().data(), group->size());
      const Range rows{std::max(slice.rows.begin, block.rows.begin) - block.rows.begin,
                       std::min(slice.rows.end, block.rows.end) - block.rows.begin};
      append_encoded_column(encoded.substr(group->get_span<uint64_t>()[column_index % group_size]), rows, sink);
    }
  });
  return true;
}

void CsvSource::prefetch_blocks(std::span<const FileSlice> slices) {
  block_claims_.process_unclaimed(find_blocks(slices.front(), slices.back()), task_runner_, [this](size_t block_index) {
    if (!cache_.contains_entry(create_key(block_index, 0)) && can_keep_block(blocks_[block_index]))
      load_group(block_index, 0);
  });
}

CsvSource::FileHeader CsvSource::load_header(const InputFile& file, const FileReader& reader) {
  const CsvContent content = open_csv_content(reader);
  return {ColumnNames(read_csv_names(content, *file.csv)), content.gzip_index};
}

std::vector<CsvSource::Column> CsvSource::list_columns(const Job& job) {
  std::set<Column> columns;
  const auto add_column = [&](std::string_view name, bool is_numeric) {
    columns.insert({std::string(trim_text(name)), is_numeric});
  };
  add_column(job.settings.label.column, false);
  if (job.settings.treatment.column) add_column(*job.settings.treatment.column, false);
  for (const JobColumn& column : job.columns) add_column(column.name, column.kind == ColumnKind::kNumeric);
  for (const FilterCondition& condition : job.settings.filter) add_column(condition.column, condition.is_numeric);
  return {columns.begin(), columns.end()};
}

std::vector<CsvSource::Block> CsvSource::list_blocks(const Inventory& inventory) {
  std::vector<Block> blocks;
  for (size_t file_index = 0; file_index < inventory.files.size(); ++file_index) {
    const std::optional<CsvLayout>& layout = inventory.files[file_index].csv;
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
  return {fmt::format("{}/{}/{}", key_prefix_, group_index, block_index)};
}

bool CsvSource::can_keep_block(const Block& block) const {
  const uint64_t size_bytes = block.rows.size() * columns_.size() * sizeof(double);
  return cache_.can_keep_in_memory(size_bytes) || cache_.can_keep_on_disk(size_bytes);
}

TokenizedCsvBlock CsvSource::tokenize_block(const Block& block, const FileHeader& header) {
  const CsvDialect dialect = files_.get_inventory().files[block.file_index].csv->dialect;
  std::optional<TokenizedCsvBlock> tokens;
  files_.read_file(block.file_index, [&](const FileReader& reader) {
    tokens.emplace(CsvContent{reader, header.gzip_index}, dialect, block.bytes.begin,
                   CsvBlock{block.bytes.size(), block.rows.size()}, header.names.get_names().size());
  });
  return *std::move(tokens);
}

// The result holds the 64-bit offset of each encoded column, and then the columns.
Buffer CsvSource::encode_group(const TokenizedCsvBlock& tokens, const ColumnNames& names,
                               std::span<const Column> columns) {
  Bytes encoded(columns.size() * sizeof(uint64_t), '\0');
  for (size_t index = 0; index < columns.size(); ++index) {
    const uint64_t offset = encoded.size();
    std::memcpy(&encoded[index * sizeof(offset)], &offset, sizeof(offset));
    const std::span<const uint32_t> field_indices = names.find_all_indices(columns[index].name);
    if (field_indices.size() == 1) tokens.encode_column(field_indices.front(), columns[index].is_numeric, encoded);
  }
  Buffer buffer = cache_.allocate_buffer(encoded.size());
  std::memcpy(buffer.data(), encoded.data(), encoded.size());
  return buffer;
}

SharedBuffer CsvSource::load_group(size_t block_index, size_t group_index) {
  const CacheKey key = create_key(block_index, group_index);
  if (SharedBuffer group = cache_.find_buffer(key)) return group;
  const std::lock_guard lock(block_mutexes_[block_index]);
  if (SharedBuffer group = cache_.find_buffer(key)) return group;

  const Block& block = blocks_[block_index];
  const std::shared_ptr<const FileHeader> header = headers_.get_object(block.file_index);
  const TokenizedCsvBlock tokens = tokenize_block(block, *header);
  const size_t group_size = get_group_size(block);
  const auto insert_group = [&](size_t index) {
    const auto columns =
        std::span(columns_).subspan(index * group_size, std::min(group_size, columns_.size() - index * group_size));
    return cache_.insert_buffer(create_key(block_index, index), encode_group(tokens, header->names, columns),
                                SpillPolicy::kAllowed);
  };
  if (!can_keep_block(block)) return insert_group(group_index);
  SharedBuffer group = insert_group(group_index);
  for (size_t index = 0; index * group_size < columns_.size(); ++index) {
    if (index != group_index && !cache_.contains_entry(create_key(block_index, index))) insert_group(index);
  }
  return group;
}

}  // namespace exactsplit
