#include "input/parquet/value_decoder.h"

#include <arrow/util/float16.h>
#include <parquet/encoding.h>
#include <parquet/exception.h>
#include <parquet/schema.h>

#include <algorithm>
#include <limits>
#include <numeric>

#include "input/cells/bin_sink.h"
#include "input/cells/decimal.h"
#include "input/cells/integer_conversion.h"
#include "input/cells/uuid_text.h"
#include "input/parquet/hybrid_runs.h"
#include "input/parquet/validity.h"

namespace exactsplit {
namespace {

template <typename Value>
using BatchArray = std::array<Value, kMaxBatchRows + kExpansionPadding>;

template <typename Value>
concept BinaryValue = requires(Value value) { value.ptr; };

// Converts the non-null physical values of a batch, inserts the nulls, and appends the requested rows to a sink.
class BatchConverter {
 public:
  BatchConverter(const ParquetColumnType& type, ColumnSink& sink, LiveRowFilter* selection)
      : type_(type), sink_(sink), bin_sink_(sink.get_bin_sink()), selection_(selection) {}

  // Returns whether every value becomes a number, of which the sink needs only the bin.
  [[nodiscard]] bool appends_bins() const {
    return bin_sink_ != nullptr && type_.kind != ParquetKind::kText && type_.kind != ParquetKind::kUuid;
  }

  // Writes the bin of each of at most kMaxBatchRows `values`, and appends nothing. Requires appends_bins.
  template <typename Value>
  void bin_dictionary(std::span<const Value> values, uint16_t* bins) {
    dictionary_bins_ = bins;
    append_values(values, {.valid_count = values.size(), .row_count = values.size()});
    dictionary_bins_ = nullptr;
  }

  // `dense` is a padded array of the non-null rows' bins.
  void append_bins(uint16_t* dense, const PageBatch& batch) {
    alignas(64) BatchArray<uint16_t> buffer;
    const std::span<uint16_t> bins(batch.validity != nullptr ? buffer.data() : dense, batch.row_count);
    if (batch.validity != nullptr) expand_values(dense, batch.validity, bin_sink_->get_missing_bin(), bins);
    bin_sink_->append_bins(select_rows(bins, batch));
  }

  template <std::floating_point Number>
  void append_values(std::span<const Number> values, const PageBatch& batch) {
    if (dictionary_bins_ != nullptr) return bin_sink_->bin_values(values, dictionary_bins_);
    if (bin_sink_ != nullptr) {
      alignas(64) BatchArray<uint16_t> bins;
      bin_sink_->bin_values(values, bins.data());
      return append_bins(bins.data(), batch);
    }
    alignas(64) BatchArray<Number> buffer;
    const std::span<Number> numbers(buffer.data(), batch.row_count);
    expand_values(values.data(), batch.validity, std::numeric_limits<Number>::quiet_NaN(), numbers);
    if (const auto selected = select_rows(numbers, batch); !selected.empty()) sink_.append_numbers(selected);
  }

  void append_values(std::span<const bool> values, const PageBatch& batch) {
    if (sink_.is_numeric())
      return append_converted<float>(batch, [&](float* numbers) { std::ranges::copy(values, numbers); });
    texts_ = {"false", "true"};
    publish_dictionary();
    std::ranges::copy(values, indices_.begin());
    append_indices(indices_.data(), batch);
  }

  template <std::signed_integral Integer>
  void append_values(std::span<const Integer> values, const PageBatch& batch) {
    if (type_.kind == ParquetKind::kTemporal && sink_.accepts_timestamps()) {
      const Timestamp unit = get_nanoseconds_per_unit(type_.temporal_type);
      append_timestamps(values, batch, [unit](Integer value) { return value * unit; });
    } else if (type_.output_type.value_or(type_.temporal_type) != type_.temporal_type) {
      const Timestamp unit = get_nanoseconds_per_unit(type_.temporal_type);
      append_as_digits(values, batch, [&](Integer value) { return convert_to_output_unit(value * unit); });
    } else if (needs_decimal_texts()) {
      append_as_digits(values, batch, [this](Integer value) {
        return format_scaled_decimal(fmt::to_string(value), type_.decimal_scale);
      });
    } else if (type_.kind == ParquetKind::kDecimal && !keeps_decimal_digits()) {
      append_converted<double>(batch, [&](double* numbers) { convert_decimals(values, type_.decimal_scale, numbers); });
    } else if (type_.kind == ParquetKind::kUnsigned) {
      append_integers(std::span(reinterpret_cast<const std::make_unsigned_t<Integer>*>(values.data()), values.size()),
                      batch);
    } else {
      append_integers(values, batch);
    }
  }

  // An INT96 timestamp becomes nanoseconds since 1970, which may need more than 64 bits.
  void append_values(std::span<const parquet::Int96> values, const PageBatch& batch) {
    const auto convert = [](const parquet::Int96& timestamp) {
      const auto [low_nanoseconds, high_nanoseconds, julian_day] = timestamp.value;
      return (__int128_t{julian_day} - parquet::kJulianToUnixEpochDays) * parquet::kNanosecondsPerDay +
             (uint64_t{high_nanoseconds} << 32 | low_nanoseconds);
    };
    if (sink_.accepts_timestamps()) return append_timestamps(values, batch, convert);
    append_as_digits(values, batch,
                     [&](const parquet::Int96& value) { return convert_to_output_unit(convert(value)); });
  }

  template <BinaryValue Binary>
  void append_values(std::span<const Binary> values, const PageBatch& batch) {
    if (keeps_decimal_digits()) {
      append_as_digits(values, batch,
                       [this](const Binary& value) { return format_unscaled_decimal(this->get_bytes(value)); });
    } else if (needs_decimal_texts()) {
      append_as_digits(values, batch, [this](const Binary& value) {
        return format_scaled_decimal(format_unscaled_decimal(this->get_bytes(value)), type_.decimal_scale);
      });
    } else if (type_.kind == ParquetKind::kDecimal) {
      list_texts(values);
      append_converted<double>(batch,
                               [this](double* numbers) { convert_decimals(texts_, type_.decimal_scale, numbers); });
    } else if (type_.kind == ParquetKind::kUuid) {
      append_as_digits(values, batch, [this](const Binary& value) { return format_uuid(this->get_bytes(value)); });
    } else if (type_.kind == ParquetKind::kFloat16) {
      append_converted<float>(batch, [&](float* numbers) {
        for (const Binary& value : values) *numbers++ = arrow::util::Float16::FromLittleEndian(value.ptr).ToFloat();
      });
    } else {
      set_dictionary(values);
      append_dictionary_in_order(batch);
    }
  }

  template <typename Binary>
  void set_dictionary(std::span<const Binary> values) {
    list_texts(values);
    publish_dictionary();
  }

  // `dense` is a padded array of the non-null rows' dictionary indices.
  void append_indices(const uint32_t* dense, const PageBatch& batch) {
    const auto null_index = static_cast<uint32_t>(texts_.size() - 1);
    BatchArray<uint32_t> buffer;
    const std::span<uint32_t> indices(buffer.data(), batch.row_count);
    expand_values(dense, batch.validity, null_index, indices);
    sink_.append_indices(select_rows(indices, batch));
  }

 private:
  template <typename Binary>
  void list_texts(std::span<const Binary> values) {
    texts_.reserve(values.size() + 1);  // With room for the text of a null.
    texts_.resize(values.size());
    std::ranges::transform(values, texts_.begin(), [this](const Binary& value) { return this->get_bytes(value); });
  }

  template <typename Value>
  std::span<Value> select_rows(std::span<Value> values, const PageBatch& batch) {
    values = values.subspan(batch.skipped_row_count);
    return selection_ == nullptr || values.empty() ? values : selection_->select_values(values);
  }

  // Rounds down.
  [[nodiscard]] Timestamp convert_to_output_unit(Timestamp time) const {
    const Timestamp unit = get_nanoseconds_per_unit(type_.output_type.value_or(type_.temporal_type));
    return time / unit - (time % unit < 0 ? 1 : 0);
  }

  static std::string_view get_bytes(const parquet::ByteArray& value) { return std::string_view(value); }
  [[nodiscard]] std::string_view get_bytes(const parquet::FixedLenByteArray& value) const {
    return {reinterpret_cast<const char*>(value.ptr), static_cast<size_t>(type_.fixed_length)};
  }

  [[nodiscard]] bool keeps_decimal_digits() const {
    return type_.kind == ParquetKind::kDecimal && type_.decimal_scale == 0 && sink_.needs_stored_integers();
  }

  // A shorter decimal has the text of its float64, which is faster.
  [[nodiscard]] bool needs_decimal_texts() const {
    return type_.kind == ParquetKind::kDecimal && type_.decimal_precision > std::numeric_limits<double>::digits10 &&
           sink_.needs_decimal_texts();
  }

  template <typename Value, typename Conversion>
  void append_timestamps(std::span<const Value> values, const PageBatch& batch, Conversion convert) {
    constexpr uint32_t kNullIndex = UINT32_MAX;
    std::iota(indices_.begin(), indices_.begin() + batch.valid_count, 0);
    BatchArray<uint32_t> value_indices;
    expand_values(indices_.data(), batch.validity, kNullIndex,
                  std::span<uint32_t>(value_indices.data(), batch.row_count));
    std::vector<std::optional<Timestamp>> timestamps(batch.row_count);
    for (size_t row = 0; row < batch.row_count; ++row) {
      if (value_indices[row] != kNullIndex) timestamps[row] = convert(values[value_indices[row]]);
    }
    sink_.append_timestamps(select_rows(std::span(timestamps), batch));
  }

  // `write_numbers` receives the array for the non-null rows' numbers.
  template <typename Number, typename Conversion>
  void append_converted(const PageBatch& batch, Conversion write_numbers) {
    alignas(64) BatchArray<Number> numbers;
    write_numbers(numbers.data());
    append_values(std::span<const Number>(numbers.data(), batch.valid_count), batch);
  }

  template <typename Integer>
  void append_integers(std::span<const Integer> values, const PageBatch& batch) {
    const int bit_width = find_magnitude_bit_width(values);
    if (bit_width <= std::numeric_limits<float>::digits) {
      append_converted<float>(batch, [&](float* numbers) { convert_to_floats(values, numbers); });
    } else if (bit_width <= std::numeric_limits<double>::digits || sink_.is_numeric()) {
      append_converted<double>(batch, [&](double* numbers) { convert_to_doubles(values, 1, numbers); });
    } else {
      append_as_digits(values, batch);
    }
  }

  template <typename Value, typename Conversion = std::identity>
  void append_as_digits(std::span<const Value> values, const PageBatch& batch, Conversion convert_to_integer = {}) {
    std::vector<std::string> digits(values.size());
    std::ranges::transform(
        values, digits.begin(), [](const auto& integer) { return fmt::to_string(integer); }, convert_to_integer);
    texts_.assign(digits.begin(), digits.end());
    publish_dictionary();
    append_dictionary_in_order(batch);
  }

  // Passes texts_ to the sink, followed by the text of a null.
  void publish_dictionary() {
    texts_.emplace_back();
    sink_.set_dictionary(texts_, '.');
  }

  void append_dictionary_in_order(const PageBatch& batch) {
    std::iota(indices_.begin(), indices_.begin() + batch.valid_count, 0);
    append_indices(indices_.data(), batch);
  }

  ParquetColumnType type_;
  ColumnSink& sink_;
  BinSink* bin_sink_;                    // Null unless sink_ accepts bins.
  uint16_t* dictionary_bins_ = nullptr;  // During bin_dictionary: the destination of the batch's bins.
  LiveRowFilter* selection_;
  std::vector<std::string_view> texts_;
  BatchArray<uint32_t> indices_;
};

parquet::schema::NodePtr create_schema_node(const ParquetColumnType& type) {
  return parquet::schema::PrimitiveNode::Make("", parquet::Repetition::REQUIRED,
                                              static_cast<parquet::Type::type>(type.physical_type),
                                              parquet::ConvertedType::NONE, type.fixed_length);
}

// DuckDB computes the deltas of 32-bit integers in 64 bits, and libparquet's INT32 decoder rejects those that need 33.
// Modulo 2^32, the sums of such deltas equal those of wrapped ones. `values` has at most kMaxBatchRows elements.
size_t decode_int32_deltas(parquet::Int64Decoder& decoder, std::span<int32_t> values) {
  std::array<int64_t, kMaxBatchRows> sums;
  const size_t value_count = decoder.Decode(sums.data(), static_cast<int>(values.size()));
  for (size_t index = 0; index < value_count; ++index) values[index] = static_cast<int32_t>(sums[index]);
  return value_count;
}

template <typename PhysicalType>
class TypedValueDecoder final : public ValueDecoder {
 public:
  TypedValueDecoder(const ParquetColumnType& type, ColumnSink& sink, LiveRowFilter* selection)
      : type_(type), is_numeric_(sink.is_numeric()), converter_(type, sink, selection) {}

  void start_chunk() override {
    dictionary_size_ = 0;
    dictionary_ = {};
    dictionary_bins_ = {};
    float_dictionary_.clear();
  }

  void load_dictionary(int value_count, std::span<const uint8_t> values) override {
    if (dictionary_size_ > 0) throw parquet::ParquetException("a column chunk has two dictionary pages");
    if (std::cmp_greater(value_count, values.size())) {
      throw parquet::ParquetException("a dictionary has ", value_count, " values in ", values.size(), " bytes");
    }
    if (BinaryValue<Value> && !converter_.appends_bins()) {  // The values point into the page, whose buffer is reused.
      dictionary_page_.assign(values.begin(), values.end());
      values = dictionary_page_;
    }
    start_values(parquet::Encoding::PLAIN, value_count, values);
    dictionary_size_ = value_count;
    if (converter_.appends_bins()) return load_dictionary_bins();
    dictionary_ = dictionary_values_.allocate_span<Value>(value_count);
    decode_values(dictionary_);
    if constexpr (std::signed_integral<Value> || std::is_same_v<Value, double>) {
      if (type_.kind == ParquetKind::kSigned || type_.kind == ParquetKind::kFloat) narrow_dictionary();
    }
    is_dictionary_published_ = false;
  }

  void start_page(const PageHeader& header, std::span<const uint8_t> values) override {
    has_indices_ = header.has_dictionary_indices();
    has_bits_ = std::is_same_v<Value, bool> && is_numeric_ && header.encoding == parquet::Encoding::PLAIN;
    if (has_indices_) {
      index_decoder_.start_page(values, dictionary_size_);
    } else if (has_bits_) {
      plain_numbers_ = values;
      bit_offset_ = 0;
    } else {
      start_values(header.encoding, header.value_count, values);
      is_dictionary_published_ = false;
    }
  }

  void decode_batch(const PageBatch& batch) override {
    if constexpr (BinaryValue<Value>) {
      if (type_.kind == ParquetKind::kText && has_indices_) return decode_text_indices(batch);
    }
    if (has_bits_) return decode_bits(batch);
    if (has_indices_ && converter_.appends_bins()) return decode_bin_indices(batch);
    if (has_indices_ && !float_dictionary_.empty()) return decode_float_indices(batch);
    std::span<const Value> values(values_.data(), batch.valid_count);
    if (has_indices_) {
      look_up_values<Value>(dictionary_, {values_.data(), batch.valid_count});
    } else {
      values = take_values(batch.valid_count);
    }
    if (batch.skipped_row_count < batch.row_count) converter_.append_values(values, batch);
  }

 private:
  using Value = typename PhysicalType::c_type;

  // Plain numbers are copied, which avoids the cost of creating libparquet's decoder for each small chunk.
  void start_values(parquet::Encoding::type encoding, int value_count, std::span<const uint8_t> values) {
    delta_decoder_.reset();
    if (encoding == parquet::Encoding::DELTA_BINARY_PACKED && std::is_same_v<Value, int32_t>) {
      delta_decoder_ = parquet::MakeTypedDecoder<parquet::Int64Type>(encoding);
      return delta_decoder_->SetData(value_count, values.data(), static_cast<int>(values.size()));
    }
    if (encoding == parquet::Encoding::PLAIN && std::is_signed_v<Value>) {
      plain_numbers_ = values;
      decoder_.reset();
      return;
    }
    if (!descriptor_) descriptor_.emplace(create_schema_node(type_), 0, 0);
    if (!decoder_ || decoder_->encoding() != encoding) {
      decoder_ = parquet::MakeTypedDecoder<PhysicalType>(encoding, &*descriptor_);
    }
    decoder_->SetData(value_count, values.data(), static_cast<int>(values.size()));
  }

  size_t copy_plain_numbers(std::span<Value> values) {
    const size_t size = std::min(values.size_bytes(), plain_numbers_.size());
    std::copy_n(plain_numbers_.data(), size, reinterpret_cast<uint8_t*>(values.data()));
    plain_numbers_ = plain_numbers_.subspan(size);
    return size / sizeof(Value);
  }

  // Returns the number of values that it has set.
  size_t decode_available_values(std::span<Value> values) {
    if constexpr (std::is_same_v<Value, int32_t>) {
      if (delta_decoder_) return decode_int32_deltas(*delta_decoder_, values);
    }
    return decoder_ ? decoder_->Decode(values.data(), values.size()) : copy_plain_numbers(values);
  }

  void decode_values(std::span<Value> values) {
    if (values.empty()) return;
    const size_t value_count = decode_available_values(values);
    if (value_count != values.size()) {
      throw parquet::ParquetException("a page yields ", value_count, " values, expected ", values.size());
    }
  }

  // Returns the page's next `count` <= kMaxBatchRows values in a padded array, which may be the page itself.
  std::span<const Value> take_values(size_t count) {
    const uint8_t* const bytes = plain_numbers_.data();
    if (!decoder_ && !delta_decoder_ && reinterpret_cast<uintptr_t>(bytes) % alignof(Value) == 0 &&
        plain_numbers_.size() >= (count + kExpansionPadding) * sizeof(Value)) {
      plain_numbers_ = plain_numbers_.subspan(count * sizeof(Value));
      return {reinterpret_cast<const Value*>(bytes), count};
    }
    decode_values({values_.data(), count});
    return {values_.data(), count};
  }

  void load_dictionary_bins() {
    dictionary_bins_ = dictionary_values_.allocate_span<uint16_t>(dictionary_size_);
    for (size_t index = 0; index < dictionary_size_; index += kMaxBatchRows)
      converter_.bin_dictionary(take_values(std::min(kMaxBatchRows, dictionary_size_ - index)),
                                &dictionary_bins_[index]);
  }

  void decode_bin_indices(const PageBatch& batch) {
    alignas(64) BatchArray<uint16_t> bins;
    look_up_values<uint16_t>(dictionary_bins_, {bins.data(), batch.valid_count});
    converter_.append_bins(bins.data(), batch);
  }

  template <typename Element>
  void look_up_values(std::span<const Element> dictionary, std::span<Element> values) {
    const std::span<const uint32_t> indices = index_decoder_.decode_indices(values.size());
    size_t position = 0;
    if constexpr (std::is_same_v<Element, float> || std::is_same_v<Element, uint16_t>)
      position = look_up_in_registers(dictionary, indices, values.data());
    const size_t count = values.size();
#pragma GCC unroll 8
    for (; position < count; ++position) values[position] = dictionary[indices[position]];
  }

  // Converts the dictionary once, instead of each row's value, if float32 holds all of it exactly.
  void narrow_dictionary() {
    constexpr Value kMaxMagnitude = 1 << std::numeric_limits<float>::digits;
    const auto is_exact = [](Value value) {
      return value >= -kMaxMagnitude && value <= kMaxMagnitude &&
             static_cast<Value>(static_cast<float>(value)) == value;
    };
    if (dictionary_.size() <= kMaxBatchRows && std::ranges::all_of(dictionary_, is_exact)) {
      float_dictionary_.assign(dictionary_.begin(), dictionary_.end());
    }
  }

  void decode_float_indices(const PageBatch& batch) {
    alignas(64) BatchArray<float> numbers;
    look_up_values<float>(float_dictionary_, {numbers.data(), batch.valid_count});
    converter_.append_values(std::span<const float>(numbers.data(), batch.valid_count), batch);
  }

  // Booleans are a bitmap that selects between 1 and 0.
  void decode_bits(const PageBatch& batch) {
    constexpr size_t kCapacity = kMaxBatchRows + 8 + kExpansionPadding;
    static const std::vector<float> ones(kCapacity, 1);
    const size_t bit_count = bit_offset_ + batch.valid_count;
    if (bit_count > 8 * plain_numbers_.size()) throw parquet::ParquetException("a page has too few booleans");
    std::array<uint8_t, kCapacity / 8 + kExpansionPadding> bitmap{};
    std::ranges::copy(plain_numbers_.first((bit_count + 7) / 8), bitmap.begin());
    alignas(64) std::array<float, kCapacity> numbers;
    expand_values(ones.data(), bitmap.data(), 0.0F, {numbers.data(), bit_count});
    converter_.append_values(std::span<const float>(&numbers[bit_offset_], batch.valid_count), batch);
    plain_numbers_ = plain_numbers_.subspan(bit_count / 8);
    bit_offset_ = bit_count % 8;
  }

  // Keeps the dictionary form, so that the sink converts each distinct text once.
  void decode_text_indices(const PageBatch& batch) {
    static_assert(kIndexPadding >= kExpansionPadding);
    if (!std::exchange(is_dictionary_published_, true)) converter_.set_dictionary(std::span<const Value>(dictionary_));
    converter_.append_indices(index_decoder_.decode_indices(batch.valid_count).data(), batch);
  }

  ParquetColumnType type_;
  bool is_numeric_;
  bool has_bits_ = false;  // Whether decode_bits reads the current page from plain_numbers_.
  size_t bit_offset_ = 0;
  bool has_indices_ = false;  // Whether the current page is dictionary-encoded.
  bool is_dictionary_published_ = false;
  std::vector<uint8_t> dictionary_page_;
  PooledBuffer dictionary_values_;
  size_t dictionary_size_ = 0;
  std::span<Value> dictionary_;             // Empty if the converter appends bins.
  std::span<uint16_t> dictionary_bins_;     // Empty otherwise.
  std::vector<float> float_dictionary_;     // Empty, or equal to dictionary_.
  std::span<const uint8_t> plain_numbers_;  // The page's remaining values, if decoder_ is null.
  std::optional<parquet::ColumnDescriptor> descriptor_;
  std::unique_ptr<parquet::TypedDecoder<PhysicalType>> decoder_;
  std::unique_ptr<parquet::Int64Decoder> delta_decoder_;  // Replaces decoder_ in a page of INT32 deltas.
  IndexDecoder index_decoder_;
  BatchConverter converter_;
  BatchArray<Value> values_;
};

}  // namespace

std::unique_ptr<ValueDecoder> create_value_decoder(const ParquetColumnType& type, ColumnSink& sink,
                                                   LiveRowFilter* selection) {
  switch (type.physical_type) {
    case parquet::Type::BOOLEAN:
      return std::make_unique<TypedValueDecoder<parquet::BooleanType>>(type, sink, selection);
    case parquet::Type::INT32:
      return std::make_unique<TypedValueDecoder<parquet::Int32Type>>(type, sink, selection);
    case parquet::Type::INT64:
      return std::make_unique<TypedValueDecoder<parquet::Int64Type>>(type, sink, selection);
    case parquet::Type::INT96:
      return std::make_unique<TypedValueDecoder<parquet::Int96Type>>(type, sink, selection);
    case parquet::Type::FLOAT:
      return std::make_unique<TypedValueDecoder<parquet::FloatType>>(type, sink, selection);
    case parquet::Type::DOUBLE:
      return std::make_unique<TypedValueDecoder<parquet::DoubleType>>(type, sink, selection);
    case parquet::Type::BYTE_ARRAY:
      return std::make_unique<TypedValueDecoder<parquet::ByteArrayType>>(type, sink, selection);
    case parquet::Type::FIXED_LEN_BYTE_ARRAY:
      return std::make_unique<TypedValueDecoder<parquet::FLBAType>>(type, sink, selection);
    default:
      throw_internal("cannot decode Parquet physical_type={}", type.physical_type);
  }
}

}  // namespace exactsplit
