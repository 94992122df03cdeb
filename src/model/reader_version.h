#pragma once

#include <cstdint>

namespace exactsplit {

// Selects the rules by which files are listed and their cells are read (docs/input.md#reader-versions). A change that
// alters the values of input that a release accepted, or refuses it, needs a new version, so that bundles still replay.
inline constexpr uint32_t kLatestReaderVersion = 6;

// The latest reader versions of earlier releases, which the jobs that they stored imply.
inline constexpr uint32_t kReaderVersionOfRelease03 = 2;
inline constexpr uint32_t kReaderVersionOfRelease04 = 3;
inline constexpr uint32_t kReaderVersionOfRelease05 = 4;
inline constexpr uint32_t kReaderVersionOfRelease06 = 5;

}  // namespace exactsplit
