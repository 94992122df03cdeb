#include "input/parquet/value_decoder.h"

#include <arrow/util/float16.h>
#include <parquet/encoding.h>
#include <parquet/exception.h>

#include <algorithm>
#include <limits>
#include <numeric>

#include "input/parquet/decimal.h"
#include "input/parquet/validity.h"

namespace exactsplit {
namespace {

template <typename Value>
using BatchArray = std::array<Value, kMaxBatchRows + kExpansionPadding>;

// Converts the non-null physical values of a batch, inserts the nulls, and appends the requested rows to a sink.
class BatchConverter {
 public:
  BatchConverter(const ParquetColumnType& type, ColumnSink& sink) : type_(type), sink_(sink) {}

  template <std::floating_point Number>
  void append_values(std::span<const Number> values, const PageBatch& batch) {
    alignas(64) BatchArray<Number> buffer;
    const std::span<Number> numbers(buffer.data(), batch.row_count);
    expand_values(values.data(), batch.validity, std::numeric_limits<Number>::quiet_NaN(), numbers);
    sink_.append_numbers(numbers.subspan(batch.skipped_row_count));
  }

  void append_values(std::span<const bool> values, const PageBatch& batch) {
    if (sink_.is_numeric()) return append_converted<float>(values, batch);
    texts_ = {"false", "true"};
    publish_dictionary();
    std::ranges::copy(values, indices_.begin());
    append_indices(batch);
  }

  template <std::signed_integral Integer>
  void append_values(std::span<const Integer> values, const PageBatch& batch) {
    if (type_.kind == ParquetKind::kDecimal) {
      append_converted<double>(values, batch,
                               [this](int64_t value) { return convert_decimal(value, type_.decimal_scale); });
    } else if (type_.kind == ParquetKind::kUnsigned) {
      append_integers(std::span(reinterpret_cast<const std::make_unsigned_t<Integer>*>(values.data()), values.size()),
                      batch);
    } else {
      append_integers(values, batch);
    }
  }

  template <typename Binary>
    requires std::is_class_v<Binary>
  void append_values(std::span<const Binary> values, const PageBatch& batch) {
    if (type_.kind == ParquetKind::kDecimal) {
      append_converted<double>(values, batch, [this](const Binary& value) {
        return convert_decimal(get_bytes(value), type_.decimal_scale);
      });
    } else if (type_.kind == ParquetKind::kFloat16) {
      append_converted<float>(values, batch, [](const Binary& value) {
        return arrow::util::Float16::FromLittleEndian(value.ptr).ToFloat();
      });
    } else {
      set_dictionary(values);
      append_dictionary_in_order(batch);
    }
  }

  template <typename Binary>
  void set_dictionary(std::span<const Binary> values) {
    texts_.clear();
    for (const Binary& value : values) texts_.push_back(get_bytes(value));
    publish_dictionary();
  }

  // Returns the array from which append_indices takes the dictionary indices of the non-null rows.
  uint32_t* get_index_buffer() { return indices_.data(); }

  void append_indices(const PageBatch& batch) {
    const auto null_index = static_cast<uint32_t>(texts_.size() - 1);
    if (std::count_if(indices_.begin(), indices_.begin() + batch.valid_count,
                      [&](uint32_t index) { return index >= null_index; }) > 0) {
      throw parquet::ParquetException("an index exceeds the dictionary of ", null_index, " values");
    }
    BatchArray<uint32_t> buffer;
    const std::span<uint32_t> indices(buffer.data(), batch.row_count);
    expand_values(indices_.data(), batch.validity, null_index, indices);
    sink_.append_indices(indices.subspan(batch.skipped_row_count));
  }

 private:
  static std::string_view get_bytes(const parquet::ByteArray& value) { return std::string_view(value); }
  [[nodiscard]] std::string_view get_bytes(const parquet::FixedLenByteArray& value) const {
    return {reinterpret_cast<const char*>(value.ptr), static_cast<size_t>(type_.fixed_length)};
  }

  template <typename Number, typename Value, typename Conversion = std::identity>
  void append_converted(std::span<const Value> values, const PageBatch& batch, Conversion convert = {}) {
    alignas(64) BatchArray<Number> numbers;
    for (size_t index = 0; index < values.size(); ++index) numbers[index] = static_cast<Number>(convert(values[index]));
    append_values(std::span<const Number>(numbers.data(), values.size()), batch);
  }

  template <typename Integer>
  void append_integers(std::span<const Integer> values, const PageBatch& batch) {
    std::make_unsigned_t<Integer> magnitude_bits = 0;
    for (const Integer value : values) {
      magnitude_bits |= std::is_signed_v<Integer> ? value ^ (value >> (8 * sizeof(Integer) - 1)) : value;
    }
    const int bit_width = std::bit_width(magnitude_bits);
    if (bit_width <= std::numeric_limits<float>::digits) {
      append_converted<float>(values, batch, [](Integer value) { return static_cast<int32_t>(value); });
    } else if (bit_width <= std::numeric_limits<double>::digits || sink_.is_numeric()) {
      append_converted<double>(values, batch);
    } else {
      std::vector<std::string> digits(values.size());
      std::ranges::transform(values, digits.begin(), [](Integer value) { return std::to_string(value); });
      texts_.assign(digits.begin(), digits.end());
      publish_dictionary();
      append_dictionary_in_order(batch);
    }
  }

  // Passes texts_ to the sink, followed by the text of a null.
  void publish_dictionary() {
    texts_.emplace_back();
    sink_.set_dictionary(texts_, '.');
  }

  void append_dictionary_in_order(const PageBatch& batch) {
    std::iota(indices_.begin(), indices_.begin() + batch.valid_count, 0);
    append_indices(batch);
  }

  ParquetColumnType type_;
  ColumnSink& sink_;
  std::vector<std::string_view> texts_;
  BatchArray<uint32_t> indices_;
};

template <typename PhysicalType>
class TypedValueDecoder final : public ValueDecoder {
 public:
  TypedValueDecoder(const ParquetColumnType& type, const parquet::ColumnDescriptor& descriptor, ColumnSink& sink)
      : descriptor_(descriptor), is_text_(type.kind == ParquetKind::kText), converter_(type, sink) {}

  void start_chunk() override {
    dictionary_decoder_.reset();
    is_dictionary_published_ = false;
  }

  void load_dictionary(const parquet::DictionaryPage& page) override {
    if (dictionary_decoder_) throw parquet::ParquetException("a column chunk has two dictionary pages");
    if (page.num_values() > page.size())
      throw parquet::ParquetException("a dictionary has ", page.num_values(), " values in ", page.size(), " bytes");
    const auto plain_decoder = parquet::MakeTypedDecoder<PhysicalType>(parquet::Encoding::PLAIN, &descriptor_);
    plain_decoder->SetData(page.num_values(), page.data(), page.size());
    dictionary_decoder_ = parquet::MakeDictDecoder<PhysicalType>(&descriptor_);
    dictionary_decoder_->SetDict(plain_decoder.get());
  }

  void start_page(const parquet::DataPage& page, std::span<const uint8_t> values) override {
    const parquet::Encoding::type encoding = page.encoding();
    if (encoding == parquet::Encoding::RLE_DICTIONARY || encoding == parquet::Encoding::PLAIN_DICTIONARY) {
      if (!dictionary_decoder_) throw parquet::ParquetException("a dictionary-encoded page has no dictionary");
      page_decoder_ = dictionary_decoder_.get();
    } else {
      if (!direct_decoder_ || direct_decoder_->encoding() != encoding)
        direct_decoder_ = parquet::MakeTypedDecoder<PhysicalType>(encoding, &descriptor_);
      page_decoder_ = direct_decoder_.get();
      is_dictionary_published_ = false;
    }
    page_decoder_->SetData(page.num_values(), values.data(), static_cast<int>(values.size()));
  }

  void decode_batch(const PageBatch& batch) override {
    if constexpr (std::is_class_v<Value>) {
      if (is_text_ && page_decoder_ == dictionary_decoder_.get()) return decode_text_indices(batch);
    }
    if (batch.valid_count > 0) check_value_count(page_decoder_->Decode(values_.data(), batch.valid_count), batch);
    if (batch.skipped_row_count < batch.row_count)
      converter_.append_values(std::span<const Value>(values_.data(), batch.valid_count), batch);
  }

 private:
  using Value = typename PhysicalType::c_type;

  static void check_value_count(size_t value_count, const PageBatch& batch) {
    if (value_count != batch.valid_count)
      throw parquet::ParquetException("a page yields ", value_count, " values, expected ", batch.valid_count);
  }

  // Keeps the dictionary form, so that the sink converts each distinct text once.
  void decode_text_indices(const PageBatch& batch) {
    if (!std::exchange(is_dictionary_published_, true)) {
      const Value* values = nullptr;
      int32_t value_count = 0;
      dictionary_decoder_->GetDictionary(&values, &value_count);
      converter_.set_dictionary(std::span(values, value_count));
    }
    auto* indices = reinterpret_cast<int32_t*>(converter_.get_index_buffer());
    if (batch.valid_count > 0) check_value_count(dictionary_decoder_->DecodeIndices(batch.valid_count, indices), batch);
    converter_.append_indices(batch);
  }

  const parquet::ColumnDescriptor& descriptor_;
  bool is_text_;
  bool is_dictionary_published_ = false;
  std::unique_ptr<parquet::DictDecoder<PhysicalType>> dictionary_decoder_;
  std::unique_ptr<parquet::TypedDecoder<PhysicalType>> direct_decoder_;
  parquet::TypedDecoder<PhysicalType>* page_decoder_ = nullptr;
  BatchConverter converter_;
  BatchArray<Value> values_;
};

}  // namespace

std::unique_ptr<ValueDecoder> create_value_decoder(const ParquetColumnType& type,
                                                   const parquet::ColumnDescriptor& descriptor, ColumnSink& sink) {
  switch (descriptor.physical_type()) {
    case parquet::Type::BOOLEAN:
      return std::make_unique<TypedValueDecoder<parquet::BooleanType>>(type, descriptor, sink);
    case parquet::Type::INT32:
      return std::make_unique<TypedValueDecoder<parquet::Int32Type>>(type, descriptor, sink);
    case parquet::Type::INT64:
      return std::make_unique<TypedValueDecoder<parquet::Int64Type>>(type, descriptor, sink);
    case parquet::Type::FLOAT:
      return std::make_unique<TypedValueDecoder<parquet::FloatType>>(type, descriptor, sink);
    case parquet::Type::DOUBLE:
      return std::make_unique<TypedValueDecoder<parquet::DoubleType>>(type, descriptor, sink);
    case parquet::Type::BYTE_ARRAY:
      return std::make_unique<TypedValueDecoder<parquet::ByteArrayType>>(type, descriptor, sink);
    case parquet::Type::FIXED_LEN_BYTE_ARRAY:
      return std::make_unique<TypedValueDecoder<parquet::FLBAType>>(type, descriptor, sink);
    default:
      throw_internal("cannot decode Parquet physical_type={}", type.physical_type);
  }
}

}  // namespace exactsplit
