#pragma once

#include <optional>
#include <set>
#include <string>

#include "common/bytes.h"

namespace exactsplit {

// The directory or s3:// prefix that one job fills with write-once files. A file appears whole or not at all, and every
// attempt writes the same bytes to it, so a repeated or late write changes nothing. Thread-safe. Methods throw
// kUnavailable for an I/O error, and kRefused if the directory has content that is not this job's.
class OutputDirectory {
 public:
  // `identity` is the content of the file _JOB. It must differ between jobs. Performs no I/O.
  OutputDirectory(std::string uri, Bytes identity);

  // Reserves the directory, which must be absent, empty or already reserved by this job.
  void claim_directory() const;

  // Creates a file durably, unless it exists with the same content.
  void write_file(const std::string& name, ByteView bytes) const;

  // Checks that the data files are exactly `expected_names`, and then writes `summary` to the file _SUCCESS.
  void commit_directory(const std::set<std::string>& expected_names, ByteView summary) const;

 private:
  void check_identity() const;
  [[nodiscard]] bool is_s3() const;
  // Omits the temporary files of interrupted writes.
  [[nodiscard]] std::set<std::string> list_names() const;
  [[nodiscard]] std::optional<Bytes> read_object(const std::string& name) const;
  [[nodiscard]] bool create_object(const std::string& name, ByteView bytes) const;

  std::string prefix_;  // Ends in '/'.
  Bytes identity_;
};

}  // namespace exactsplit
