#include <array>
#include <cstdlib>

#include "common/error.h"
#include "net/http/http_header.h"

namespace exactsplit {
namespace {

void parse_in_segments(ByteView bytes, size_t segment_size) {
  HttpHeaderParser parser;
  Bytes input;
  try {
    for (size_t offset = 0; offset < bytes.size(); offset += segment_size) {
      input += bytes.substr(offset, segment_size);
      if (parser.parse_bytes(input)) return;
    }
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kRefused) std::abort();
  }
}

}  // namespace
}  // namespace exactsplit

// Uses the input as a whole header, and as each part of an otherwise valid one.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string text(reinterpret_cast<const char*>(data), size);
  const std::string request_line = "POST /v1/jobs HTTP/1.1\r\n";
  const std::array headers = {text, "GET /" + text + " HTTP/1.1", request_line + text,
                              request_line + "Content-Length: " + text, request_line + "Transfer-Encoding: " + text};
  for (const std::string& header : headers) {
    for (const size_t segment_size : {3, 1 << 16}) exactsplit::parse_in_segments(header + "\r\n\r\n", segment_size);
  }
  return 0;
}
