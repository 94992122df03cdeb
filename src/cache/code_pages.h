#pragma once

namespace exactsplit {

// Unmaps the resident pages of all executable segments, much of which only the startup has used. They stay in the
// kernel's page cache, and are mapped again on their next use. Thread-safe.
void release_code_pages();

}  // namespace exactsplit
