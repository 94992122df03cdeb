#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "common/rational.h"
#include "model/csv_options.h"

namespace exactsplit {

// Returns a number such as "-$1,234.50" or "(1,234.50)" without its symbols and thousands separators, as text for
// parse_number with the format's decimal separator. Returns nothing for any other text, and if the format has neither
// symbols nor a thousands separator.
std::optional<std::string> remove_number_formatting(std::string_view text, const NumberFormat& format);

// Returns whether `text` is a dash with one of the format's symbols, such as "$-", as accounting formats print 0. A
// dash alone may be a null.
bool is_accounting_zero(std::string_view text, const NumberFormat& format);

// As parse_number, but also for the numbers of remove_number_formatting.
std::optional<double> parse_formatted_number(std::string_view text, const NumberFormat& format);

// Returns the exact value of a finite number or a boolean, spelled plainly or in `format`.
std::optional<Rational> parse_exact_number(std::string_view text, const NumberFormat& format);

// Returns whether `text` has only digits, and a leading zero that the number would not have.
bool is_zero_padded_integer(std::string_view text);

// Returns the first common format under which all `texts` are numbers. It is for messages only, because "1,700" is a
// number under several.
std::optional<NumberFormat> suggest_number_format(std::span<const std::string> texts);

}  // namespace exactsplit
