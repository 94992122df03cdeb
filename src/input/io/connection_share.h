#pragma once

#include <string>

// Divides the input's S3 connections among jobs, so that the stalled requests of one leave some for the others.
// Thread-safe.
namespace exactsplit {

// Returns the job id of the calling thread's ConnectionOwnerScope, or else of its ReadingScope, or else "".
std::string get_connection_owner();

// Attributes the requests of a thread without a ReadingScope to `owner`, which must outlive the scope.
class ConnectionOwnerScope {
 public:
  explicit ConnectionOwnerScope(const std::string& owner);
  ConnectionOwnerScope(const ConnectionOwnerScope&) = delete;
  ConnectionOwnerScope& operator=(const ConnectionOwnerScope&) = delete;
  ~ConnectionOwnerScope();

 private:
  const std::string* enclosing_owner_;
};

// Hold one during a request and its retries, and never two on one thread. The constructor blocks while the owner holds
// three quarters of the connections that the other owners have left. An owner's first permit is granted at once.
class ConnectionPermit {
 public:
  ConnectionPermit();
  ConnectionPermit(const ConnectionPermit&) = delete;
  ConnectionPermit& operator=(const ConnectionPermit&) = delete;
  ~ConnectionPermit();

 private:
  const std::string owner_;
};

}  // namespace exactsplit
