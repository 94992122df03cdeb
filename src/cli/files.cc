#include "cli/files.h"

#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>
#include <utf8proc.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <iostream>
#include <nlohmann/json.hpp>

#include "common/file.h"
#include "model/job.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

void write_stream(std::ostream& stream, const std::string& name, ByteView bytes) {
  if (!(stream << bytes << std::flush)) throw_internal("cannot write {}: {}", name, std::strerror(errno));
}

void write_descriptor(int descriptor, const fs::path& path, ByteView bytes) {
  const std::unique_ptr<FILE, int (*)(FILE*)> file(::fdopen(::dup(descriptor), "w"), std::fclose);
  if (!file || std::fwrite(bytes.data(), 1, bytes.size(), file.get()) != bytes.size() || std::fflush(file.get()) != 0)
    throw_internal("cannot write {}: {}", path.string(), std::strerror(errno));
}

// Includes the separators of lines and paragraphs, and the bidirectional embeddings, overrides and isolates.
bool is_control_character(utf8proc_int32_t code_point) {
  return utf8proc_category(code_point) == UTF8PROC_CATEGORY_CC || (code_point >= 0x2028 && code_point <= 0x202E) ||
         (code_point >= 0x2066 && code_point <= 0x2069);
}

}  // namespace

fs::path get_home_directory() {
  constexpr const char* kPathInUserHome = ".local/state/exactsplit";
  for (const auto& [variable, suffix] :
       {std::pair{"EXACTSPLIT_HOME", ""}, {"XDG_STATE_HOME", "exactsplit"}, {"HOME", kPathInUserHome}}) {
    const char* directory = std::getenv(variable);
    if (directory != nullptr && *directory != '\0') return fs::absolute(directory) / suffix;
  }
  const passwd* user = getpwuid(getuid());
  if (user == nullptr) throw_refused("cannot find the home directory of uid={}; set EXACTSPLIT_HOME", getuid());
  return fs::path(user->pw_dir) / kPathInUserHome;
}

void create_private_directory(const fs::path& directory) {
  std::error_code error;
  const fs::path absolute_path = (fs::absolute(directory) / "").parent_path();
  fs::create_directories(absolute_path.parent_path(), error);
  if (!error && mkdir(absolute_path.c_str(), S_IRWXU) != 0 && errno != EEXIST)
    error.assign(errno, std::generic_category());
  if (error) throw_refused("cannot create directory {}: {}", directory.string(), error.message());
}

Bytes read_user_file(const fs::path& path, size_t max_bytes) {
  std::ifstream stream(path, std::ios::binary);
  Bytes bytes;
  std::array<char, 65536> buffer{};
  while (stream) {
    bytes.append(buffer.data(), stream.read(buffer.data(), buffer.size()).gcount());
    if (bytes.size() > max_bytes)
      throw_refused("cannot read {}: it exceeds the limit of {} bytes", path.string(), max_bytes);
  }
  if (!stream.eof()) throw_refused("cannot read {}: {}", path.string(), std::strerror(errno));
  return bytes;
}

nlohmann::json load_job_file(const fs::path& path) {
  return resolve_input_paths(parse_job_document(read_user_file(path, kMaxJobBytes)), path.parent_path());
}

std::optional<int> find_descriptor(fs::path path) {
  if (!fs::exists(path)) return std::nullopt;
  path = fs::absolute(path);
  for (std::error_code error; fs::is_symlink(path, error); path = path.parent_path() / fs::read_symlink(path)) {
    if (fs::equivalent(path.parent_path(), "/proc/self/fd", error)) return std::stoi(path.filename());
  }
  return std::nullopt;
}

void write_output(const fs::path& path, ByteView bytes) {
  if (path.empty()) return write_stream(std::cout, "standard output", bytes);
  const fs::file_status status = fs::status(path);
  if (fs::is_other(status)) {
    std::ofstream device(path, std::ios::binary);
    return write_stream(device, path.string(), bytes);
  }
  // Replacing the file of a shell's redirection would delete its earlier content.
  if (const auto descriptor = find_descriptor(path)) return write_descriptor(*descriptor, path, bytes);
  FileOptions options;
  if (fs::exists(status)) options.mode = static_cast<mode_t>(status.permissions() & fs::perms::all);
  replace_file(fs::weakly_canonical(fs::absolute(path)), bytes, options);
}

std::string escape_control_characters(std::string_view text, std::string_view kept_characters) {
  std::string escaped;
  while (!text.empty()) {
    utf8proc_int32_t code_point = 0;
    const auto* bytes = reinterpret_cast<const utf8proc_uint8_t*>(text.data());
    const size_t size = std::max<utf8proc_ssize_t>(1, utf8proc_iterate(bytes, std::ssize(text), &code_point));
    if (code_point >= 0 && is_control_character(code_point) &&
        kept_characters.find(text.front()) == std::string_view::npos) {
      escaped += fmt::format("\\u{:04x}", code_point);
    } else {
      escaped += text.substr(0, size);
    }
    text.remove_prefix(size);
  }
  return escaped;
}

void print_line(std::string_view text) { write_output({}, escape_control_characters(text, "\n\t") + '\n'); }

void print_json(const nlohmann::json& document) { print_line(document.dump(2)); }

}  // namespace exactsplit
