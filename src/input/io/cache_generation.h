#pragma once

#include <cstdint>
#include <string_view>

// A response from S3 may be corrupt although the object is intact. So the key of everything that a process caches of an
// object includes a generation, which changes when the object's bytes fail a check. Thread-safe.
namespace exactsplit {

uint32_t get_cache_generation(std::string_view uri);

// Does nothing unless `uri` is on S3. May also change the generation of a few other objects.
void invalidate_cached_content(std::string_view uri);

}  // namespace exactsplit
