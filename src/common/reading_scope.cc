#include "common/reading_scope.h"

namespace exactsplit {
namespace {

thread_local const ReadingScope* current_scope = nullptr;

}  // namespace

ReadingScope::ReadingScope(const std::string& job_id, RowRange rows, uint64_t record_checksum, std::string_view uri,
                           const CrashingVersions* crashing_versions, std::string_view file_version)
    : job_id_(job_id),
      rows_(rows),
      record_checksum_(record_checksum),
      uri_(uri),
      crashing_versions_(crashing_versions),
      file_version_(file_version),
      enclosing_(current_scope) {
  current_scope = this;
}

ReadingScope::ReadingScope(const ReadingScope& other, std::string_view uri, std::string_view file_version)
    : ReadingScope(other.job_id_, other.rows_, other.record_checksum_, uri.empty() ? other.uri_ : uri,
                   other.crashing_versions_, uri.empty() ? other.file_version_ : file_version) {
  operation_count_ = other.operation_count_;
}

void ReadingScope::record_operation() {
  if (current_scope != nullptr && current_scope->operation_count_ != nullptr) ++*current_scope->operation_count_;
}

ReadingScope::~ReadingScope() { current_scope = enclosing_; }

const ReadingScope* ReadingScope::get_current() { return current_scope; }

std::optional<ReadingScope> continue_reading_scope(const ReadingScope* scope, std::string_view uri,
                                                   std::string_view file_version) {
  if (scope == nullptr) return std::nullopt;
  return std::make_optional<ReadingScope>(*scope, uri, file_version);
}

}  // namespace exactsplit
