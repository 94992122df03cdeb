#include "input/tables/delta/vector_descriptor.h"

#include <array>

#include "common/canonical_json.h"
#include "input/cells/uuid_text.h"
#include "input/cells/value_text.h"
#include "input/tables/deletion_vector.h"
#include "input/tables/delta/log_fields.h"
#include "input/tables/table_storage.h"

namespace exactsplit {
namespace {

// ZeroMQ's RFC 32: five digits in base 85 are four big-endian bytes.
Bytes decode_z85(std::string_view text) {
  constexpr std::string_view kDigits =
      "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#";
  bool is_valid = text.size() % 5 == 0 && text.find_first_not_of(kDigits) == std::string_view::npos;
  Bytes bytes;
  for (size_t offset = 0; is_valid && offset < text.size(); offset += 5) {
    uint64_t value = 0;
    for (const char digit : text.substr(offset, 5)) value = value * kDigits.size() + kDigits.find(digit);
    is_valid = value <= UINT32_MAX;
    for (const int shift : {24, 16, 8, 0}) bytes.push_back(static_cast<char>(value >> shift));
  }
  if (!is_valid) throw_refused("the deletion vector {} is not valid Z85", quote_excerpt(text));
  return bytes;
}

}  // namespace

std::string VectorDescriptor::get_id() const {
  return storage_type + path_or_content + (offset ? fmt::format("@{}", *offset) : "");
}

std::optional<std::string> VectorDescriptor::find_uri(const std::string& table_uri) const {
  if (storage_type == 'i') return std::nullopt;
  if (storage_type == 'p') return resolve_encoded_uri(table_uri, path_or_content);
  constexpr size_t kEncodedUuidSize = 20;
  if (path_or_content.size() < kEncodedUuidSize)
    throw_refused("the deletion vector {} has no UUID", quote_text(path_or_content));
  const std::string directory = path_or_content.substr(0, path_or_content.size() - kEncodedUuidSize);
  const std::string uuid = format_uuid(decode_z85(path_or_content.substr(directory.size())));
  return resolve_table_uri(table_uri,
                           fmt::format("{}{}deletion_vector_{}.bin", directory, directory.empty() ? "" : "/", uuid));
}

VectorDescriptor parse_vector_descriptor(const JsonField& field) {
  constexpr auto kStorageTypes = std::to_array<std::string_view>({"i", "u", "p"});
  VectorDescriptor descriptor{
      .storage_type = kStorageTypes[field.get_member("storageType").get_name_index(kStorageTypes)].front(),
      .path_or_content = field.get_member("pathOrInlineDv").get_string(),
      .size_bytes = field.get_member("sizeInBytes").get_integer(0, INT32_MAX),
      .row_count = field.get_member("cardinality").get_integer(0)};
  if (const auto offset = find_value(field, "offset")) descriptor.offset = offset->get_integer(0);
  return descriptor;
}

std::optional<DeletedRows> read_deleted_rows(const InputStorage& storage, const std::string& table_uri,
                                             const VectorDescriptor& descriptor, TableMemory& memory) {
  const std::optional<std::string> uri = descriptor.find_uri(table_uri);
  if (!uri) {
    const Bytes padded = decode_z85(descriptor.path_or_content);
    return decode_deletion_vector(ByteView(padded).substr(0, descriptor.size_bytes), descriptor.row_count, table_uri,
                                  memory);
  }
  const std::unique_ptr<FileReader> reader = open_table_file(storage, *uri);
  if (!reader) return std::nullopt;
  if (descriptor.size_bytes > reader->get_size())
    reader->throw_invalid(
        fmt::format("it is truncated: expected a deletion vector of {} bytes", descriptor.size_bytes));
  memory.resize_charge(0, estimate_vector_memory(descriptor.size_bytes));
  // The first vector follows the file's version byte.
  const Bytes frame =
      reader->read_bytes(descriptor.offset.value_or(1), descriptor.size_bytes + kDeletionVectorFrameSize);
  DeletedRows rows = decode_deletion_vector(unframe_deletion_vector(frame, *uri), descriptor.row_count, *uri, memory);
  memory.resize_charge(estimate_vector_memory(descriptor.size_bytes), 0);
  return rows;
}

}  // namespace exactsplit
