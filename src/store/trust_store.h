#pragma once

#include <curl/curl.h>

#include <string>

namespace exactsplit {

// Makes new connections of `handle` trust the certificates of `ca_file`, which the process parses once for each
// modification time. libcurl would parse and hold them for each handle, at 20 ms and 1 MB. Does nothing if the file
// cannot be loaded, so that libcurl reports that. The handle's transfer must run on this thread. Thread-safe.
void share_trust_store(CURL* handle, const std::string& ca_file);

}  // namespace exactsplit
