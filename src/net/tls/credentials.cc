#include "net/tls/credentials.h"

#include <nlohmann/json.hpp>

#include "common/file.h"
#include "common/hash.h"
#include "net/tls/certificate.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

constexpr int kFormatVersion = 1;
constexpr size_t kClusterIdDigitCount = 32;
constexpr size_t kTokenDigitCount = 64;

std::string get_hex_field(const nlohmann::json& fields, const char* name, size_t digit_count) {
  const auto field = fields.find(name);
  std::string value = field != fields.end() && field->is_string() ? field->get<std::string>() : "";
  if (value.size() != digit_count || value.find_first_not_of("0123456789abcdef") != std::string::npos) {
    throw_refused("cannot decode credentials: expected {} hexadecimal digits in \"{}\"", digit_count, name);
  }
  return value;
}

// Returns the first block with `label`, and removes everything up to its end from `text`.
std::string take_pem_block(ByteView& text, std::string_view label) {
  const std::string end_line = fmt::format("-----END {}-----", label);
  const size_t begin = text.find(fmt::format("-----BEGIN {}-----", label));
  const size_t end = text.find(end_line, begin);
  if (end == ByteView::npos) throw_refused("cannot decode credentials: a {} block is missing", label);
  std::string block = fmt::format("{}{}\n", text.substr(begin, end - begin), end_line);
  text.remove_prefix(end + end_line.size());
  return block;
}

}  // namespace

Credentials generate_credentials() {
  Credentials credentials{.cluster_id = encode_hex(generate_random_bytes(kClusterIdDigitCount / 2)),
                          .token = encode_hex(generate_random_bytes(kTokenDigitCount / 2))};
  generate_certificates(credentials);
  return credentials;
}

Bytes encode_credentials(const Credentials& credentials) {
  const nlohmann::json fields = {
      {"cluster_id", credentials.cluster_id}, {"format_version", kFormatVersion}, {"token", credentials.token}};
  return fields.dump() + '\n' + credentials.certificate_pem + credentials.ca_certificate_pem +
         credentials.private_key_pem;
}

Credentials decode_credentials(ByteView bytes) {
  const auto fields = nlohmann::json::parse(bytes.substr(0, bytes.find('\n')), nullptr, /*allow_exceptions=*/false);
  if (!fields.contains("format_version") || fields["format_version"] != kFormatVersion) {
    throw_refused("cannot decode credentials: expected a first line of JSON with format_version={}", kFormatVersion);
  }
  return {.cluster_id = get_hex_field(fields, "cluster_id", kClusterIdDigitCount),
          .token = get_hex_field(fields, "token", kTokenDigitCount),
          .certificate_pem = take_pem_block(bytes, "CERTIFICATE"),
          .ca_certificate_pem = take_pem_block(bytes, "CERTIFICATE"),
          .private_key_pem = take_pem_block(bytes, "PRIVATE KEY")};
}

Credentials load_credentials(const fs::path& path) {
  try {
    const std::optional<Bytes> bytes = read_file(path);
    if (!bytes) throw_refused("the file does not exist; create it with `exactsplit cluster credentials`");
    const fs::perms permissions = fs::status(path).permissions();
    if ((permissions & (fs::perms::group_all | fs::perms::others_all)) != fs::perms::none) {
      throw_refused("mode={:04o}, expected 0600; run chmod 600 on it", static_cast<unsigned>(permissions));
    }
    return decode_credentials(*bytes);
  } catch (const std::exception& error) {
    throw_refused("cannot load credentials \"{}\": {}", path.string(), error.what());
  }
}

Credentials load_or_create_credentials(const fs::path& path) {
  if (std::error_code error; !fs::exists(path, error)) {
    create_directories_durably(fs::absolute(path).parent_path());
    create_file_if_absent(path, encode_credentials(generate_credentials()), {.mode = 0600});
  }
  return load_credentials(path);
}

}  // namespace exactsplit
