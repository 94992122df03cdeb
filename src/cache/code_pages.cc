#include "cache/code_pages.h"

#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>

namespace exactsplit {
namespace {

// The loader has modified the code of such an object, so its file cannot restore the pages.
bool has_text_relocations(const dl_phdr_info& object, const ElfW(Phdr) & segment) {
  if (segment.p_type != PT_DYNAMIC) return false;
  for (const auto* entry = std::bit_cast<const ElfW(Dyn)*>(object.dlpi_addr + segment.p_vaddr); entry->d_tag != DT_NULL;
       ++entry) {
    if (entry->d_tag == DT_TEXTREL || (entry->d_tag == DT_FLAGS && (entry->d_un.d_val & DF_TEXTREL) != 0)) return true;
  }
  return false;
}

int release_object_pages(dl_phdr_info* object, size_t /*info_size*/, void* /*context*/) {
  const std::span segments(object->dlpi_phdr, object->dlpi_phnum);
  if (std::ranges::any_of(segments, [&](const auto& segment) { return has_text_relocations(*object, segment); }))
    return 0;
  const auto page_bytes = static_cast<uintptr_t>(sysconf(_SC_PAGESIZE));
  for (const auto& segment : segments) {
    if (segment.p_type != PT_LOAD || segment.p_flags != (PF_R | PF_X)) continue;
    const uintptr_t address = object->dlpi_addr + segment.p_vaddr;
    const uintptr_t begin = (address + page_bytes - 1) / page_bytes * page_bytes;
    const uintptr_t end = (address + segment.p_filesz) / page_bytes * page_bytes;
    if (begin < end) madvise(std::bit_cast<void*>(begin), end - begin, MADV_DONTNEED);
  }
  return 0;
}

}  // namespace

void release_code_pages() { dl_iterate_phdr(release_object_pages, nullptr); }

}  // namespace exactsplit
