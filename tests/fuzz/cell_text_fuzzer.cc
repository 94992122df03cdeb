#include <cstdlib>
#include <tuple>

#include "filter/text_order.h"
#include "input/cells/date_text.h"
#include "input/cells/formatted_number.h"
#include "model/infinite_operands.h"

// None of these functions may throw.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace exactsplit;
  const std::string text(reinterpret_cast<const char*>(data), size);
  suggest_number_format({&text, 1});
  parse_infinity(text);
  for (const char* prefix : {"", "2024-02-29", "2024-02-29T23:59:59"}) {
    parse_exported_timestamp(prefix + text);
    resembles_date(prefix + text);
    is_sortable_date(prefix + text);
  }
  for (const char* format : {"%d/%m/%Y %H:%M:%S", "%y%m%d", "%B %d, %Y", "%%%b-%y"}) {
    const std::optional<Timestamp> time = parse_declared_date(text, {TypeKind::kDate, format});
    // An offset can move a time out of the years that have four digits.
    if (time && format_timestamp(*time).find('-') == 4 && parse_timestamp(format_timestamp(*time)) != time)
      std::abort();
  }
  std::ignore = TextOrderCheck(text.substr(0, size / 2)).is_misleading(text.substr(size / 2));
  return 0;
}
