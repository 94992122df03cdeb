#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "input/io/sequential_read.h"
#include "worker/inventory/inspection_requests.h"

// What the worker that leads a replication asks of the others, through inspection_transport.h.
namespace exactsplit {

// The buffers of one hash, download or upload.
inline constexpr uint64_t kReplicationStreamBytes = 4 * kSequentialPartBytes;

struct DirectoryDescription {
  std::string error;  // Why the worker can receive no copy, or empty.
  std::string machine_id;
  uint64_t device = 0;
  uint64_t inode = 0;  // 0 without a directory.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DirectoryDescription, error, machine_id, device, inode)

// The file system that would receive the copies of consecutive files.
struct SurveyedVolume {
  size_t first_file_index = 0;  // In the request.
  uint64_t device = 0;
  uint64_t free_bytes = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SurveyedVolume, first_file_index, device, free_bytes)

// What a worker has at the path of a file.
struct SurveyedPath {
  size_t file_index = 0;  // In the request.
  std::string digest;     // Empty unless it is the pinned file.
  std::string status;     // Its FileStatus::version.
  std::string mismatch;   // How its content differs from the pinned one. Empty if that is not known.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SurveyedPath, file_index, digest, status, mismatch)

struct Survey {
  DirectoryDescription directory;
  std::vector<SurveyedPath> paths;      // Omits those that are free.
  std::vector<SurveyedVolume> volumes;  // Of the paths that are free.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Survey, directory, paths, volumes)

// Hashes and syncs the receiver's copies of `files`.
struct SurveyRequest {
  // Change it with the format, so that a worker of another release lacks the route.
  static constexpr std::string_view kName = "survey-2";
  using Response = Survey;

  std::vector<PinnedVersion> files;
  // For each file: the statuses of the copies that this replication has read, which are not read again.
  std::vector<std::vector<std::string>> verified_statuses;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SurveyRequest, files, verified_statuses)

struct Transfer {
  std::string uri;
  uint64_t size_bytes = 0;
  std::string digest;
  std::string source_address;
  std::string source_status;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Transfer, uri, size_bytes, digest, source_address, source_status)

enum class TransferState : uint8_t { kCopied, kInterrupted, kWrongDigest, kWriteFailed };

struct TransferResult {
  TransferState state = TransferState::kInterrupted;
  std::string error;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TransferResult, state, error)

// Makes the receiver download the files into its data directory.
struct CopyRequest {
  static constexpr std::string_view kName = "copy";
  using Response = std::vector<TransferResult>;

  std::vector<Transfer> transfers;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CopyRequest, transfers)

}  // namespace exactsplit
