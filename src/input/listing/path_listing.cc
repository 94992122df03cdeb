#include "input/listing/path_listing.h"

#include <algorithm>
#include <charconv>
#include <climits>

#include "common/error.h"
#include "common/hash.h"

namespace exactsplit {
namespace {

constexpr uint64_t kFormatVersion = 1;

void write_time(ByteWriter& writer, const PosixTime& time) {
  writer.write_varint(static_cast<uint64_t>(time.seconds));
  writer.write_fixed(time.nanoseconds);
}

PosixTime read_time(ByteReader& reader) {
  return {.seconds = static_cast<int64_t>(reader.read_varint()), .nanoseconds = reader.read_fixed<uint32_t>()};
}

void read_format(ByteReader& reader) {
  if (const uint64_t format = reader.read_varint(); format != kFormatVersion)
    throw_internal("format={}, expected {}; use the same release as the workers", format, kFormatVersion);
}

// Reports every error of `read_members`, and bytes that it leaves, as a refusal.
auto decode_whole(ByteView bytes, std::string_view name, const auto& read_members) {
  try {
    ByteReader reader(bytes);
    read_format(reader);
    auto result = read_members(reader);
    if (!reader.is_at_end()) throw_internal("{} bytes follow its end", reader.get_remaining().size());
    return result;
  } catch (const Error& error) {
    throw_refused("invalid {}: {}", name, error.what());
  }
}

}  // namespace

void EntryList::append_entry(const ListedEntry& entry) {
  const size_t prefix_size = std::ranges::mismatch(entry.path, last_path_).in1 - entry.path.begin();
  ByteWriter writer;
  writer.write_varint(prefix_size);
  writer.write_string(std::string_view(entry.path).substr(prefix_size));
  writer.write_varint(entry.status.size_bytes);
  writer.write_varint(entry.status.inode);
  write_time(writer, entry.status.modification_time);
  write_time(writer, entry.status.change_time);
  writer.write_varint(entry.root_index);
  bytes_ += writer.take_bytes();
  last_path_ = entry.path;
}

void EntryList::visit_entries(const std::function<void(const ListedEntry&)>& visit) const {
  ListedEntry entry;
  for (ByteReader reader(bytes_); !reader.is_at_end();) {
    const uint64_t prefix_size = reader.read_varint();
    if (prefix_size > entry.path.size())
      throw_internal("prefix_size={}, expected at most {}", prefix_size, entry.path.size());
    entry.path.resize(prefix_size);
    entry.path += reader.read_string();
    entry.status = {.size_bytes = reader.read_varint(),
                    .inode = reader.read_varint(),
                    .modification_time = read_time(reader),
                    .change_time = read_time(reader)};
    entry.root_index = reader.read_varint();
    visit(entry);
  }
}

EntryList EntryList::decode_entries(ByteReader& reader) {
  EntryList list;
  list.bytes_ = reader.read_string();
  list.visit_entries([&](const ListedEntry& entry) {
    if (!entry.path.starts_with('/') || entry.path.size() > PATH_MAX || entry.path.find('\0') != std::string::npos)
      throw_internal("an entry has no absolute path of at most {} bytes", PATH_MAX);
    list.last_path_ = entry.path;
  });
  return list;
}

void PathListing::visit_files(const std::function<void(const ListedEntry&)>& visit) const {
  files.visit_entries(visit);
  indirect_files.visit_entries(visit);
}

std::optional<TableCommit> PathListing::find_table_commit() const {
  if (!is_table) return std::nullopt;
  std::optional<TableCommit> commit;
  size_t index = 0;
  indirect_files.visit_entries([&](const ListedEntry& entry) {
    const auto time =
        std::chrono::floor<std::chrono::milliseconds>(entry.status.modification_time.convert_to_time_point());
    if (index++ == 1) commit = {entry.path.substr(entry.path.rfind('/') + 1), time.time_since_epoch().count()};
  });
  return commit;
}

uint64_t compute_paths_checksum(const JobInput& input) {
  uint64_t checksum = 2 * uint64_t{input.reader_version} + (input.expected_row_count ? 1 : 0);
  for (const std::string& path : input.paths) {
    if (is_plain_path(path)) checksum = compute_checksum(path, checksum);
  }
  return checksum;
}

Bytes encode_path_listing(const PathListing& listing, bool includes_files) {
  ByteWriter writer;
  writer.write_varint(kFormatVersion);
  writer.write_fixed(listing.reader_version);
  writer.write_fixed(listing.paths_checksum);
  writer.write_varint(listing.is_table ? 1 : 0);
  writer.write_varint(listing.is_on_network ? 1 : 0);
  writer.write_varint(listing.roots.size());
  for (const ListedRoot& root : listing.roots) {
    writer.write_string(root.directory);
    writer.write_string(root.pattern);
  }
  listing.directories.encode_entries(writer);
  listing.indirect_files.encode_entries(writer);
  const EntryList no_files;
  (includes_files ? listing.files : no_files).encode_entries(writer);
  return writer.take_bytes();
}

PathListing decode_path_listing(ByteView bytes) {
  return decode_whole(bytes, "listing", [](ByteReader& reader) {
    PathListing listing{.reader_version = reader.read_fixed<uint32_t>(),
                        .paths_checksum = reader.read_fixed<uint64_t>(),
                        .is_table = reader.read_varint() != 0,
                        .is_on_network = reader.read_varint() != 0};
    for (uint64_t count = reader.read_varint(); count > 0; --count)
      listing.roots.push_back({std::string(reader.read_string()), std::string(reader.read_string())});
    listing.directories = EntryList::decode_entries(reader);
    listing.directories.visit_entries([&](const ListedEntry& entry) {
      if (entry.root_index >= listing.roots.size() ||
          !entry.path.starts_with(listing.roots[entry.root_index].directory))
        throw_internal("a directory is not below its root_index={}", entry.root_index);
    });
    listing.indirect_files = EntryList::decode_entries(reader);
    listing.files = EntryList::decode_entries(reader);
    return listing;
  });
}

ListingToken ListingToken::create_token(ListingOrigin origin, ByteView encoded_listing) {
  if (encoded_listing.size() <= kMaxContentBytes)
    return {.origin = std::move(origin), .content = Bytes(encoded_listing)};
  return {.origin = std::move(origin), .digest = compute_sha256(encoded_listing)};
}

std::string format_listing_token(const ListingToken& token) {
  ByteWriter writer;
  writer.write_varint(kFormatVersion);
  writer.write_string(token.origin.viewer);
  write_time(writer, token.origin.time);
  writer.write_string(token.content);
  writer.write_string(token.digest);
  return encode_hex(writer.take_bytes());
}

ListingToken parse_listing_token(std::string_view text) {
  Bytes bytes;
  for (; !text.empty(); text.remove_prefix(2)) {
    uint8_t byte = 0;
    if (text.size() < 2 || std::from_chars(text.begin(), text.begin() + 2, byte, 16).ptr != text.begin() + 2)
      throw_refused("invalid listing token: expected the hexadecimal digits that `exactsplit listing` prints");
    bytes.push_back(static_cast<char>(byte));
  }
  return decode_whole(bytes, "listing token", [](ByteReader& reader) {
    ListingToken token{.origin = {.viewer = std::string(reader.read_string()), .time = read_time(reader)},
                       .content = Bytes(reader.read_string()),
                       .digest = std::string(reader.read_string())};
    if (token.content.empty() ? !is_digest(token.digest) : !token.digest.empty())
      throw_internal("expected either a listing or its digest");
    return token;
  });
}

}  // namespace exactsplit
