#include "input/inventory/content_digest.h"

#include <openssl/evp.h>

#include "common/hash.h"
#include "input/io/file_memo.h"

namespace exactsplit {
namespace {

std::string hash_content(const FileReader& reader) {
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  bool is_successful = context && EVP_DigestInit_ex(context.get(), EVP_sha256(), nullptr) == 1;
  Bytes buffer(size_t{256} << 10, '\0');
  for (uint64_t offset = 0; is_successful && offset < reader.get_size(); offset += buffer.size()) {
    buffer.resize(std::min<uint64_t>(buffer.size(), reader.get_size() - offset));
    reader.read_into(offset, buffer);
    is_successful = EVP_DigestUpdate(context.get(), buffer.data(), buffer.size()) == 1;
  }
  Bytes digest(32, '\0');
  if (!is_successful ||
      EVP_DigestFinal_ex(context.get(), reinterpret_cast<unsigned char*>(digest.data()), nullptr) != 1) {
    throw_internal("cannot compute the SHA-256 of {}: OpenSSL failed", reader.get_uri());
  }
  return "sha256:" + encode_hex(digest);
}

}  // namespace

std::string compute_content_digest(const std::string& uri, const FileStatus& status,
                                   const std::filesystem::path& data_directory) {
  static FileMemo<std::string> memo;
  return memo.find_or_compute(uri, status, data_directory, "", hash_content);
}

}  // namespace exactsplit
