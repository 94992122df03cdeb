#pragma once

#include <set>
#include <string>
#include <vector>

#include "model/json_field.h"
#include "model/settings.h"

// Parsers for the parts of the settings, most of which have one form in job files and policies. Each throws kRefused.
namespace exactsplit {

// Returns the normalized text of a string, number or boolean, which must not be empty.
std::string parse_class_value(const JsonField& field);

void require_format_2(const JsonField& field, const Settings& settings);

// Refuses a column of treatment.after_columns.
void require_pretreatment_column(const JsonField& field, const TreatmentSettings& treatment);

// A string, an integer, or another number, which means its shortest round-trip decimal.
Rational parse_rational_field(const JsonField& field);

// An array of distinct non-empty strings, in document order.
std::vector<std::string> parse_distinct_strings(const JsonField& field, size_t min_count = 0);

// Returns the index of the treatment that `field` names.
uint32_t parse_treatment_index(const JsonField& field, const TreatmentSettings& treatment);

LabelSettings parse_label(const JsonField& field);

// As parse_class_value, but a category of the type text is a string, and is only trimmed.
std::string parse_category(const JsonField& field, const ColumnType& type);

// Sets settings.types. Needs the label and treatment of `settings`.
void read_types(const JsonField& field, Settings& settings);

// Needs settings.types.
std::vector<FilterCondition> parse_filter(const JsonField& field, const Settings& settings);

// Needs the format and label of `settings`.
TreatmentSettings parse_treatment(const JsonField& field, const Settings& settings);

// Sets settings.missing_values. Needs all other settings.
void read_missing_values(const JsonField& field, Settings& settings);

// These need the format, label and treatment of `settings`. parse_tree also needs its features.
std::vector<std::string> parse_features(const JsonField& field, const Settings& settings);
TreeSettings parse_tree(const JsonField& field, const Settings& settings, bool has_payoffs);
std::vector<CutoffSettings> parse_cutoffs(const JsonField& field, const Settings& settings, bool has_payoffs);

// Returns distinct names of columns that are not read. One may be empty, as that of a row index in a CSV file is.
std::set<std::string> parse_omitted_columns(const JsonField& field);

}  // namespace exactsplit
