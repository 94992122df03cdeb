#include "net/http/http_header.h"

#include <httplib.h>

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <ranges>

namespace exactsplit {
namespace {

namespace http = boost::beast::http;

// Returns the parts of `text` before and after the first `separator`.
std::pair<std::string, std::string> split_once(std::string_view text, char separator) {
  const size_t index = text.find(separator);
  return {std::string(text.substr(0, index)), index == text.npos ? "" : std::string(text.substr(index + 1))};
}

HttpRequest parse_request_line(std::string_view method, std::string_view target) {
  const auto [path, query] = split_once(target, '?');
  HttpRequest request{.method = std::string(method), .path = httplib::decode_path_component(path)};
  for (const auto parameter : std::views::split(query, '&')) {
    const auto [name, value] = split_once({parameter.begin(), parameter.end()}, '=');
    request.query.emplace(httplib::decode_query_component(name), httplib::decode_query_component(value));
  }
  return request;
}

}  // namespace

class HttpHeaderParser::Implementation {
 public:
  http::request_parser<http::empty_body> parser;
};

HttpHeaderParser::HttpHeaderParser() : implementation_(std::make_unique<Implementation>()) {
  implementation_->parser.header_limit(kMaxHeaderSize);
  implementation_->parser.body_limit(UINT64_MAX);
}

HttpHeaderParser::~HttpHeaderParser() = default;

std::optional<HttpRequestHeader> HttpHeaderParser::parse_bytes(Bytes& input) {
  auto& parser = implementation_->parser;
  boost::system::error_code error;
  input.erase(0, parser.put(boost::asio::buffer(input), error));
  const bool has_invalid_size = error == http::error::bad_content_length ||
                                error == http::error::multiple_content_length ||
                                error == http::error::bad_transfer_encoding;
  if (!has_invalid_size) {
    if (error && error != http::error::need_more) throw_refused("cannot parse request: {}", error.message());
    if (!parser.is_header_done()) return std::nullopt;
  }
  const auto& message = parser.get();
  HttpRequestHeader header{.request = parse_request_line(message.method_string(), message.target()),
                           .authorization = message[http::field::authorization],
                           .expects_continue = boost::beast::iequals(message[http::field::expect], "100-continue"),
                           .is_keep_alive = message.keep_alive(),
                           .accepts_chunks = message.version() >= 11};
  if (!has_invalid_size && message.count(http::field::transfer_encoding) == 0) {
    header.body_size = parser.content_length().value_or(0);
  }
  return header;
}

std::string format_response_header(const HttpResponse& response, bool is_keep_alive, bool accepts_chunks) {
  const std::string_view stream_field = accepts_chunks ? "Transfer-Encoding: chunked\r\n" : "";
  return fmt::format("HTTP/1.1 {} {}\r\nContent-Type: {}\r\n{}Connection: {}\r\n\r\n", response.status,
                     std::string_view(http::obsolete_reason(http::int_to_status(response.status))),
                     response.content_type,
                     response.read_chunk ? stream_field : fmt::format("Content-Length: {}\r\n", response.body.size()),
                     is_keep_alive ? "keep-alive" : "close");
}

}  // namespace exactsplit
