#include "net/tls/credentials.h"

#include <sys/stat.h>

#include <array>
#include <nlohmann/json.hpp>

#include "common/file.h"
#include "common/hash.h"
#include "net/tls/certificate.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

constexpr int kFormatVersion = 1;
constexpr int kTokenFileFormatVersion = 2;
constexpr size_t kClusterIdDigitCount = 32;
constexpr size_t kTokenDigitCount = 64;

std::string get_hex_field(const nlohmann::json& fields, const char* name, size_t digit_count,
                          std::string_view prefix = "") {
  const auto field = fields.find(name);
  std::string value = field != fields.end() && field->is_string() ? field->get<std::string>() : "";
  if (value.size() != prefix.size() + digit_count || !value.starts_with(prefix) ||
      value.find_first_not_of("0123456789abcdef", prefix.size()) != std::string::npos) {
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

nlohmann::json parse_first_line(ByteView bytes) {
  return nlohmann::json::parse(bytes.substr(0, bytes.find('\n')), nullptr, /*allow_exceptions=*/false);
}

Credentials take_secrets(ByteView& bytes) {
  const nlohmann::json fields = parse_first_line(bytes);
  if (!fields.contains("format_version") || fields["format_version"] != kFormatVersion) {
    throw_refused("cannot decode credentials: expected a first line of JSON with format_version={} or {}",
                  kFormatVersion, kTokenFileFormatVersion);
  }
  return {.cluster_id = get_hex_field(fields, "cluster_id", kClusterIdDigitCount),
          .token = get_hex_field(fields, "token", kTokenDigitCount),
          .certificate_pem = take_pem_block(bytes, "CERTIFICATE"),
          .ca_certificate_pem = take_pem_block(bytes, "CERTIFICATE"),
          .private_key_pem = take_pem_block(bytes, "PRIVATE KEY")};
}

Credentials decode_token_file(const nlohmann::json& fields, ByteView bytes) {
  Credentials credentials{.cluster_id = get_hex_field(fields, "cluster_id", kClusterIdDigitCount),
                          .token = get_hex_field(fields, "token", kTokenDigitCount, kUserTokenPrefix)};
  do {
    credentials.ca_certificate_pem += take_pem_block(bytes, "CERTIFICATE");
  } while (bytes.find("-----BEGIN") != ByteView::npos);
  return credentials;
}

std::string generate_token() { return encode_hex(generate_random_bytes(kTokenDigitCount / 2)); }

Credentials generate_secrets(const std::string& cluster_id) {
  Credentials credentials{.cluster_id = cluster_id, .token = generate_token()};
  generate_certificates(credentials);
  return credentials;
}

}  // namespace

std::vector<std::string> Credentials::list_accepted_tokens() const {
  std::vector<std::string> tokens{token};
  for (const Credentials& other : other_secrets) tokens.push_back(other.token);
  return tokens;
}

std::string Credentials::join_ca_certificates() const {
  std::string pem = ca_certificate_pem;
  for (const Credentials& other : other_secrets) pem += other.ca_certificate_pem;
  return pem;
}

Credentials generate_credentials() {
  return generate_secrets(encode_hex(generate_random_bytes(kClusterIdDigitCount / 2)));
}

Credentials generate_token_file(const Credentials& credentials) {
  return {.cluster_id = credentials.cluster_id,
          .token = std::string(kUserTokenPrefix) + generate_token(),
          .ca_certificate_pem = credentials.join_ca_certificates()};
}

Credentials rotate_credentials(Credentials credentials, RotationStep step) {
  constexpr std::array kStepNames = {"add", "switch", "finish"};
  if (step == credentials.last_rotation_step) return credentials;
  if (const size_t next_index = (static_cast<size_t>(credentials.last_rotation_step) + 1) % kStepNames.size();
      static_cast<size_t>(step) != next_index) {
    throw_refused("cannot rotate the credentials: step={}, expected {}", kStepNames.at(static_cast<size_t>(step)),
                  kStepNames.at(next_index));
  }
  std::vector<Credentials> other_secrets = std::exchange(credentials.other_secrets, {});
  credentials.last_rotation_step = RotationStep::kFinish;
  if (step == RotationStep::kFinish) return credentials;
  if (step == RotationStep::kAdd) {
    other_secrets = {generate_secrets(credentials.cluster_id)};
  } else {
    std::swap(credentials, other_secrets.at(0));
  }
  credentials.last_rotation_step = step;
  credentials.other_secrets = std::move(other_secrets);
  return credentials;
}

Bytes encode_credentials(const Credentials& credentials) {
  nlohmann::json fields = {{"cluster_id", credentials.cluster_id},
                           {"format_version", credentials.is_token_file() ? kTokenFileFormatVersion : kFormatVersion},
                           {"token", credentials.token}};
  if (!credentials.other_secrets.empty())
    fields["rotation"] = credentials.last_rotation_step == RotationStep::kAdd ? "add" : "switch";
  Bytes bytes =
      fields.dump() + '\n' + credentials.certificate_pem + credentials.ca_certificate_pem + credentials.private_key_pem;
  for (const Credentials& other : credentials.other_secrets) bytes += encode_credentials(other);
  return bytes;
}

Credentials decode_credentials(ByteView bytes) {
  const nlohmann::json fields = parse_first_line(bytes);
  if (fields.contains("format_version") && fields["format_version"] == kTokenFileFormatVersion)
    return decode_token_file(fields, bytes);
  Credentials credentials = take_secrets(bytes);
  if (!fields.contains("rotation")) return credentials;
  if (fields["rotation"] != "add" && fields["rotation"] != "switch")
    throw_refused(R"(cannot decode credentials: expected "add" or "switch" in "rotation")");
  credentials.last_rotation_step = fields["rotation"] == "add" ? RotationStep::kAdd : RotationStep::kSwitch;
  bytes.remove_prefix(std::min(bytes.find('{'), bytes.size()));
  credentials.other_secrets = {take_secrets(bytes)};
  return credentials;
}

Credentials load_credentials(const fs::path& path) {
  try {
    const std::optional<Bytes> bytes = read_file(path);
    if (!bytes) throw_refused("the file does not exist; create it with `exactsplit cluster credentials`");
    struct stat status{};
    if (::stat(path.c_str(), &status) != 0) throw std::system_error(errno, std::generic_category());
    // Root may grant a group read access, which is how Kubernetes mounts a Secret for a pod's fsGroup.
    if ((status.st_mode & (status.st_uid == 0 ? 0037 : 0077)) != 0) {
      throw_refused("mode={:04o}, expected 0600, or 0640 with the owner root; run chmod 600 on it",
                    status.st_mode & 0777);
    }
    return decode_credentials(*bytes);
  } catch (const std::exception& error) {
    throw_refused("cannot load credentials \"{}\": {}", path.string(), error.what());
  }
}

Credentials load_worker_credentials(const fs::path& path) {
  Credentials credentials = load_credentials(path);
  if (credentials.is_token_file())
    throw_refused("cannot use credentials \"{}\": it is a user's token file, expected the workers' file",
                  path.string());
  return credentials;
}

Credentials load_or_create_credentials(const fs::path& path) {
  if (std::error_code error; !fs::exists(path, error)) {
    create_directories_durably(fs::absolute(path).parent_path());
    create_file_if_absent(path, encode_credentials(generate_credentials()), {.mode = 0600});
  }
  return load_worker_credentials(path);
}

}  // namespace exactsplit
