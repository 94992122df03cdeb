#include "store/aws_profile_file.h"

#include <aws/core/auth/AWSCredentialsProvider.h>
#include <aws/core/utils/StringUtils.h>
#include <fmt/format.h>

#include <fstream>

namespace exactsplit {
namespace {

using Aws::Utils::StringUtils;

std::string trim_whitespace(const std::string& text) { return StringUtils::Trim(text.c_str()); }

// A comment begins with an unquoted '#' or ';' at the start of a word.
std::string remove_comment(const std::string& line) {
  char open_quote = '\0';
  for (size_t index = 0; index < line.size(); ++index) {
    const char character = line[index];
    const bool starts_word = index == 0 || line[index - 1] == ' ' || line[index - 1] == '\t';
    if (character == '\\' && open_quote != '\'') {
      ++index;
    } else if (open_quote != '\0') {
      if (character == open_quote) open_quote = '\0';
    } else if (character == '"' || character == '\'') {
      open_quote = character;
    } else if (starts_word && (character == '#' || character == ';')) {
      return line.substr(0, index);
    }
  }
  return line;
}

// Returns "profile a" for the `line` "[ profile  a ]".
std::string parse_section_name(const std::string& line) {
  std::string name = trim_whitespace(line.substr(1, line.find(']') - 1));
  const size_t space_index = name.find_first_of(" \t");
  if (space_index == std::string::npos) return name;
  return fmt::format("{} {}", name.substr(0, space_index), trim_whitespace(name.substr(space_index)));
}

// Returns whether `name` is a common setting that may be empty, and that has no nested settings.
bool is_scalar_setting(const std::string& name) {
  return name == "region" || name == "output" || name == "ca_bundle" || name.starts_with("aws_") ||
         name.starts_with("cli_") || name == "addressing_style";
}

}  // namespace

AwsProfileFile::AwsProfileFile(bool is_config_file)
    : profile_section_((is_config_file ? "profile " : "") + Aws::Auth::GetConfigProfileName()) {
  std::ifstream file(is_config_file
                         ? Aws::Auth::GetConfigProfileFilename()
                         : Aws::Auth::ProfileConfigFileAWSCredentialsProvider::GetCredentialsProfileFilename());
  std::string section;
  std::string parent_name;  // Of the setting without a value under which further indented lines are nested.
  size_t parent_indent = 0;
  bool has_indented_setting = false;  // Under parent_name. An unindented line then replaces no nested value.
  for (std::string line; std::getline(file, line);) {
    const size_t indent = line.find_first_not_of(" \t");
    line = trim_whitespace(remove_comment(line));
    if (line.starts_with('[')) {
      section = parse_section_name(line);
      if (is_config_file && section == "default") section = "profile default";
      has_profile_ |= section == profile_section_;
      parent_name.clear();
    } else if (const size_t separator_index = line.find_first_of("=:"); separator_index != std::string::npos) {
      std::string name = StringUtils::ToLower(trim_whitespace(line.substr(0, separator_index)).c_str());
      std::string value = trim_whitespace(line.substr(separator_index + 1));
      // A services section has only nested settings, so the SDK ignores its indentation.
      const bool is_services_section = section.starts_with("services ");
      if (is_services_section && (value.starts_with('#') || value.starts_with(';'))) value.clear();
      const bool is_indented = indent > parent_indent;
      // An indented line without a value is a setting, such as signature_version, or a service, such as s3.
      const bool is_setting =
          !value.empty() || is_scalar_setting(name) || (is_indented && name.find('_') != std::string::npos);
      const bool is_nested = is_services_section ? is_setting : is_indented;
      if (!parent_name.empty() && is_nested) {
        has_indented_setting |= is_indented;
        if (!is_indented && has_indented_setting &&
            !get_section_value(section, fmt::format("{}.{}", parent_name, name)).empty())
          continue;
        if ((parent_name == "s3" || parent_name == "s3api") && !value.empty()) values_[{section, name}] = value;
        name = fmt::format("{}.{}", parent_name, name);
      } else {
        parent_name = value.empty() && !is_scalar_setting(name) ? name : "";
        parent_indent = indent;
        has_indented_setting = false;
      }
      values_[{section, name}] = std::move(value);
    }
  }
}

std::string AwsProfileFile::get_value(const std::string& name) const {
  return get_section_value(profile_section_, name);
}

std::string AwsProfileFile::get_s3_endpoint() const {
  const std::string url = get_section_value("services " + get_value("services"), "s3.endpoint_url");
  return url.empty() ? get_value("endpoint_url") : url;
}

std::string AwsProfileFile::get_section_value(const std::string& section, const std::string& name) const {
  const auto entry = values_.find({section, name});
  return entry == values_.end() ? "" : entry->second;
}

}  // namespace exactsplit
