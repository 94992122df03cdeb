#include "jobs/apply/part_comparison.h"

#include <arrow/api.h>
#include <arrow/io/memory.h>
#include <parquet/arrow/reader.h>

#include "jobs/apply/arrow_memory.h"

namespace exactsplit {
namespace {

// Decoding expands the reasons, so a whole part could take many times its size.
constexpr int64_t kBatchRowCount = 1024;

// Throws parquet::ParquetException for a corrupt file.
class BatchReader {
 public:
  explicit BatchReader(ByteView file) {
    parquet::ReaderProperties properties(get_arrow_pool());
    properties.set_page_checksum_verification(true);
    parquet::arrow::FileReaderBuilder builder;
    const auto buffer = std::make_shared<arrow::Buffer>(file);
    PARQUET_THROW_NOT_OK(builder.Open(std::make_shared<arrow::io::BufferReader>(buffer), properties));
    parquet::ArrowReaderProperties arrow_properties;
    arrow_properties.set_batch_size(kBatchRowCount);
    arrow_properties.set_pre_buffer(false);
    PARQUET_ASSIGN_OR_THROW(file_reader_, builder.memory_pool(get_arrow_pool())->properties(arrow_properties)->Build());
    PARQUET_ASSIGN_OR_THROW(batch_reader_, file_reader_->GetRecordBatchReader());
  }

  [[nodiscard]] std::shared_ptr<arrow::Schema> get_schema() const { return batch_reader_->schema(); }

  // Returns null after the last batch.
  std::shared_ptr<arrow::RecordBatch> read_batch() {
    PARQUET_ASSIGN_OR_THROW(auto batch, batch_reader_->Next());
    return batch;
  }

 private:
  std::unique_ptr<parquet::arrow::FileReader> file_reader_;
  std::unique_ptr<arrow::RecordBatchReader> batch_reader_;
};

}  // namespace

bool have_equal_rows(ByteView first_file, ByteView second_file) {
  try {
    BatchReader first(first_file);
    BatchReader second(second_file);
    if (!first.get_schema()->Equals(*second.get_schema())) return false;
    while (const auto first_batch = first.read_batch()) {
      const auto second_batch = second.read_batch();
      if (!second_batch || !first_batch->Equals(*second_batch)) return false;
    }
    return second.read_batch() == nullptr;
  } catch (const parquet::ParquetException&) {
    return false;
  }
}

}  // namespace exactsplit
