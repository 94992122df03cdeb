#pragma once

#include <map>
#include <string>
#include <utility>

namespace exactsplit {

// The AWS config file or credentials file, for the settings that the SDK's parser loses: it takes any line with square
// brackets for an invalid section header, skips the lines after it, and finds comments inside quotes. The SDK must be
// initialized.
class AwsProfileFile {
 public:
  explicit AwsProfileFile(bool is_config_file);

  [[nodiscard]] bool has_profile() const { return has_profile_; }

  // Returns a setting of the selected profile, or an empty string. `name` is in lower case. As in the SDK, the last
  // one applies, even if it is nested under s3 or s3api.
  [[nodiscard]] std::string get_value(const std::string& name) const;

  // Returns the S3 endpoint of the selected profile or of its services section, or an empty string.
  [[nodiscard]] std::string get_s3_endpoint() const;

 private:
  [[nodiscard]] std::string get_section_value(const std::string& section, const std::string& name) const;

  std::string profile_section_;
  bool has_profile_ = false;
  std::map<std::pair<std::string, std::string>, std::string> values_;  // By section and name.
};

}  // namespace exactsplit
