#include "common/hash.h"

#include <openssl/rand.h>
#include <openssl/sha.h>
#include <xxhash.h>

namespace exactsplit {

std::string encode_hex(ByteView bytes) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::string text;
  text.reserve(2 * bytes.size());
  for (const unsigned char byte : bytes) {
    text.push_back(kDigits[byte >> 4]);
    text.push_back(kDigits[byte & 15]);
  }
  return text;
}

std::string compute_sha256(ByteView bytes) {
  Bytes digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  return encode_hex(digest);
}

uint64_t compute_checksum_avx2(const char* data, size_t size, uint64_t seed);

uint64_t compute_checksum(ByteView bytes, uint64_t seed) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return compute_checksum_avx2(bytes.data(), bytes.size(), seed);
#endif
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

Bytes generate_random_bytes(size_t size) {
  Bytes bytes(size, '\0');
  if (RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), static_cast<int>(size)) != 1) {
    throw_internal("cannot generate {} random bytes: RAND_bytes failed", size);
  }
  return bytes;
}

}  // namespace exactsplit
