#include <nlohmann/json.hpp>

#include "common/error.h"
#include "model/json_field.h"

namespace exactsplit {
namespace {

using Json = nlohmann::json;

constexpr size_t kMaxNestingDepth = 32;

// Builds a document from parser events, which are the only place where duplicate keys and the digits of a large
// integer are visible.
class DocumentBuilder final : public Json::json_sax_t {
 public:
  explicit DocumentBuilder(std::string_view document_name) : document_name_(document_name) {}

  Json take_document() { return std::move(document_); }

  bool null() override { return add_scalar(nullptr); }
  bool boolean(bool value) override { return add_scalar(value); }
  bool number_integer(int64_t value) override { return add_scalar(value); }
  bool number_unsigned(uint64_t value) override { return add_scalar(value); }
  bool number_float(double value, const std::string& text) override {
    const bool is_integer = text.find_first_not_of("-0123456789") == std::string::npos;
    return is_integer ? add_scalar(text) : add_scalar(value);
  }
  bool string(std::string& value) override { return add_scalar(value); }
  bool binary(Json::binary_t& value) override { return add_scalar(value); }
  bool start_object(size_t /*size*/) override { return open_container(Json::object()); }
  bool start_array(size_t /*size*/) override { return open_container(Json::array()); }
  bool end_object() override { return close_container(); }
  bool end_array() override { return close_container(); }

  bool key(std::string& key) override {
    containers_.back().current_key = key;
    if (containers_.back().value->contains(key)) {
      throw_refused("invalid {} at {}: duplicate key", document_name_, build_path());
    }
    return true;
  }

  bool parse_error(size_t /*position*/, const std::string& /*token*/, const Json::exception& error) override {
    // Omits the exception id, and the token, which may be long or invalid UTF-8.
    std::string_view reason = error.what();
    reason.remove_prefix(reason.find(' ') + 1);
    throw_refused("invalid {}: cannot parse JSON: {:.300}", document_name_,
                  reason.substr(0, reason.find("; last read")));
  }

 private:
  struct OpenContainer {
    Json* value = nullptr;
    std::string current_key;
  };

  Json& create_slot() {
    if (containers_.empty()) return document_;
    const OpenContainer& parent = containers_.back();
    return parent.value->is_array() ? parent.value->emplace_back() : (*parent.value)[parent.current_key];
  }

  bool add_scalar(Json value) {
    create_slot() = std::move(value);
    return true;
  }

  bool open_container(Json value) {
    Json& slot = create_slot();
    if (containers_.size() == kMaxNestingDepth) {
      throw_refused("invalid {} at {}: more than {} levels of nesting", document_name_, build_path(), kMaxNestingDepth);
    }
    slot = std::move(value);
    containers_.push_back({&slot});
    return true;
  }

  bool close_container() {
    containers_.pop_back();
    return true;
  }

  [[nodiscard]] std::string build_path() const {
    std::string path = "$";
    for (const auto& [value, key] : containers_) {
      path = value->is_array() ? fmt::format("{}[{}]", path, value->size() - 1) : append_json_key(path, key);
    }
    return path;
  }

  std::string_view document_name_;
  Json document_;
  std::vector<OpenContainer> containers_;
};

}  // namespace

nlohmann::json parse_strict_json(std::string_view text, std::string_view document_name) {
  // The parser would treat a NUL byte as the end of the input.
  if (const size_t offset = text.find('\0'); offset != std::string_view::npos) {
    throw_refused("invalid {}: cannot parse JSON: NUL byte at offset {}; expected UTF-8", document_name, offset);
  }
  DocumentBuilder builder(document_name);
  Json::sax_parse(text, &builder);
  return builder.take_document();
}

}  // namespace exactsplit
