#pragma once

#include <memory>
#include <optional>
#include <string>

#include "net/http/http.h"

namespace exactsplit {

// A request without its body.
struct HttpRequestHeader {
  HttpRequest request;
  std::string authorization;
  std::optional<uint64_t> body_size;  // Absent if Content-Length is invalid, or if there is a Transfer-Encoding.
  bool expects_continue = false;
  bool is_keep_alive = false;
  bool accepts_chunks = true;  // HTTP/1.0 has no chunked coding.
};

// Parses the header of one request incrementally. Not thread-safe.
class HttpHeaderParser {
 public:
  static constexpr uint32_t kMaxHeaderSize = 16 << 10;

  HttpHeaderParser();
  ~HttpHeaderParser();

  // Removes the parsed bytes from the beginning of `input`. Returns nothing if the header needs further bytes. Throws
  // kRefused if it is malformed or exceeds kMaxHeaderSize.
  std::optional<HttpRequestHeader> parse_bytes(Bytes& input);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

// Returns the status line and the fields of `response`, with the empty line that ends them. Without `accepts_chunks`, a
// streamed body ends when the connection closes.
std::string format_response_header(const HttpResponse& response, bool is_keep_alive, bool accepts_chunks);

}  // namespace exactsplit
